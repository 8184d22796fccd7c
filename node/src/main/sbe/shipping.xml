<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.mulberry.node.shipping.codec" id="6"
                   version="4" byteOrder="littleEndian" description="Replication of one shard between sites">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint16"/>
    </composite>
    <composite name="Bytes">
      <type name="length" primitiveType="uint32" maxValue="1048576"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <set name="SiteFlags" encodingType="uint8">
      <choice name="retired">0</choice>
      <choice name="connected">1</choice>
      <choice name="silent">2</choice>
      <choice name="diverged">3</choice>
      <choice name="reachable">4</choice>
      <choice name="mayBeStale">5</choice>
    </set>
    <composite name="SiteProgress" description="The records SiteProgress and LogProgress describe the fields">
      <type name="incarnation" primitiveType="int32"/>
      <type name="streamId" primitiveType="int32"/>
      <type name="predecessorCutoffIndex" primitiveType="int64"/>
      <type name="committedIndex" primitiveType="int64"/>
      <type name="committedTimestamp" primitiveType="int64"/>
      <type name="receivedIndex" primitiveType="int64"/>
      <type name="limitIndex" primitiveType="int64"/>
      <ref name="flags" type="SiteFlags"/>
    </composite>
    <enum name="Urgency" encodingType="uint8" description="What the sender of a batch asks of the receiver">
      <validValue name="NONE" description="The import may wait for a tick">0</validValue>
      <validValue name="IMPORT" description="An order waits for the import">1</validValue>
      <validValue name="CONFIRM" description="Import at once, and report the commit at once. Release 0.6.0 takes it as NONE">2</validValue>
    </enum>
  </types>

  <sbe:message name="Heartbeat" id="1" description="Between leaders; the record Heartbeat describes the fields">
    <field name="term" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int64"/>
    <field name="sentNanos" id="3" type="int64"/>
    <field name="echoSessionId" id="4" type="int64"/>
    <field name="echoSentNanos" id="5" type="int64"/>
    <field name="echoDelayNanos" id="6" type="int64"/>
    <field name="siteA" id="7" type="SiteProgress"/>
    <field name="siteB" id="8" type="SiteProgress"/>
    <field name="siteC" id="9" type="SiteProgress"/>
    <field name="catchUpSpeed" id="10" type="float"/>
    <field name="thirdSiteSilenceNanos" id="11" type="int64" sinceVersion="3"/>
    <field name="relayedIncarnation" id="12" type="int32" sinceVersion="3"
           description="With relayedView, the third site's RollbackAnswer. Negative if there is none"/>
    <field name="relayedView" id="13" type="SiteProgress" sinceVersion="3"/>
    <field name="thirdSiteRoundTripNanos" id="14" type="int64" sinceVersion="3"/>
    <?may-end-here?>
    <field name="rulesVersion" id="15" type="uint8" sinceVersion="4"/>
  </sbe:message>

  <sbe:message name="EventBatch" id="2" description="Consecutive committed events of any origin log">
    <field name="origin" id="1" type="uint8"/>
    <field name="senderIncarnation" id="2" type="uint16"/>
    <field name="firstIndex" id="3" type="int64"/>
    <field name="lastHash" id="4" type="int64" description="The running hash after the last event"/>
    <field name="importedPosition" id="6" type="int64" sinceVersion="2"
           description="The incarnation and index of the last event of the receiver's log that the sender has committed"/>
    <field name="urgency" id="7" type="Urgency" sinceVersion="2"/>
    <field name="restrictionSequenceA" id="8" type="int32" sinceVersion="3"
           description="With the next two, the operator's changes that the receiver must apply before these events"/>
    <field name="restrictionSequenceB" id="9" type="int32" sinceVersion="3"/>
    <field name="restrictionSequenceC" id="10" type="int32" sinceVersion="3"/>
    <data name="events" id="5" type="Bytes" description="Empty in the answer to CONFIRM, which release 0.6.0 ignores"/>
  </sbe:message>

  <sbe:message name="EarlyCancels" id="3" description="Committed cancels that the receiver's backlog still holds">
    <field name="senderIncarnation" id="1" type="uint16"/>
    <?may-end-here?>
    <field name="sequence" id="7" type="int64" sinceVersion="4" description="With fromScan, the record EarlyCancelBatch describes it"/>
    <field name="fromScan" id="8" type="uint8" sinceVersion="4"/>
    <group name="cancels" id="2">
      <field name="accountId" id="3" type="int32"/>
      <field name="instrumentId" id="4" type="int32"/>
      <field name="requestId" id="5" type="int64"/>
      <field name="targetRequestId" id="6" type="int64"/>
    </group>
  </sbe:message>

  <sbe:message name="EarlyMassCancels" id="4" sinceVersion="3" description="Logged mass cancels that the receiver's backlog still holds">
    <field name="senderIncarnation" id="1" type="uint16"/>
    <group name="massCancels" id="2">
      <field name="accountId" id="3" type="int32"/>
      <field name="instrumentId" id="4" type="int32"/>
      <field name="requestId" id="5" type="int64"/>
      <field name="acceptanceTimestamp" id="6" type="int64" description="The minimum int64 for a MASS_CANCEL_APPLIED event. For an unsolicited one, the last timestamp that it covers in the receiver's log"/>
      <field name="followsTombstone" id="7" type="uint8" description="1 if the receiver may lack a tombstone of the account. Only for rules version 5"/>
      <field name="senderId" id="8" type="int64" sinceVersion="4"/>
    </group>
  </sbe:message>

  <sbe:message name="CancelAcknowledgement" id="5" sinceVersion="4" description="The sender has proposed what it needs of one EarlyCancels message">
    <field name="sequence" id="1" type="int64"/>
    <field name="fromScan" id="2" type="uint8"/>
  </sbe:message>
</sbe:messageSchema>
