<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.mulberry.node.control.codec" id="8"
                   version="5" byteOrder="littleEndian"
                   description="Changes to reference data, their exchange, and operator commands between nodes">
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
    <composite name="varText">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <composite name="varBytes">
      <type name="length" primitiveType="uint32" maxValue="1048576"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <type name="withdrawalId" primitiveType="int64" presence="optional" nullValue="0"
          description="Negative, and equal for the copies of one close or disable; 0 if it has a number instead"/>
    <enum name="RestrictionKind" encodingType="uint8">
      <validValue name="VENUE_HALT">0</validValue>
      <validValue name="INSTRUMENT_HALT">1</validValue>
      <validValue name="ACCOUNT_DISABLE">2</validValue>
      <validValue name="INSTRUMENT_DELISTING" description="Never removed">3</validValue>
      <validValue name="PRE_OPEN" sinceVersion="4">10</validValue>
    </enum>
  </types>

  <!-- Changes. In a Raft entry, a snapshot or a ChangeBatch, each follows its random int64 id.
       From version 2, the record Attribution follows each. -->

  <sbe:message name="FoundSite" id="1" description="A control group's first change; its id names the installation">
    <field name="site" id="1" type="uint8"/>
  </sbe:message>

  <sbe:message name="DefineInstruments" id="2" description="Takes effect with PublishDefinitions">
    <group name="instruments" id="1">
      <field name="instrumentId" id="2" type="int32"/>
      <field name="shard" id="3" type="uint8"/>
      <data name="symbol" id="4" type="varText"/>
    </group>
  </sbe:message>

  <sbe:message name="DefineAccounts" id="3" description="Creates or replaces; takes effect with PublishDefinitions">
    <group name="accounts" id="1">
      <field name="accountId" id="2" type="int32"/>
      <field name="role" id="3" type="uint8" description="The client protocol's AccountRole"/>
      <field name="maxQuantity" id="4" type="int64"/>
      <field name="maxRequestsPerSecond" id="5" type="int32"/>
      <field name="suspendAfterMillis" id="8" type="int32" sinceVersion="4"/>
      <field name="firmId" id="9" type="int32" sinceVersion="4" description="0 for none"/>
      <data name="name" id="6" type="varText"/>
      <data name="secretSha256" id="7" type="varText"/>
    </group>
    <group name="firms" id="10" sinceVersion="4" description="The firms of those accounts">
      <field name="firmId" id="11" type="int32"/>
      <data name="name" id="12" type="varText"/>
    </group>
  </sbe:message>

  <sbe:message name="PublishDefinitions" id="4" description="A second site holds the definitions up to this one">
    <field name="lastChangeId" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="AddRestriction" id="5">
    <field name="kind" id="1" type="RestrictionKind"/>
    <field name="subjectId" id="2" type="int32"/>
    <field name="disableNumber" id="3" type="int32" sinceVersion="3" description="Equal for repeats of one disable; 0 if unnumbered"/>
    <field name="seenDisableCount" id="4" type="int32" sinceVersion="3" description="How many disables of the account the author had applied"/>
    <field name="withdrawalId" id="5" type="withdrawalId" sinceVersion="4" description="Of the disable, or of the close that follows this halt"/>
    <data name="idText" id="6" type="varText" sinceVersion="4" description="The operator's id, for the list of changes"/>
  </sbe:message>

  <sbe:message name="RemoveRestriction" id="6" description="Reverses one AddRestriction">
    <field name="addChangeId" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="PutSetting" id="7">
    <data name="key" id="1" type="varText"/>
    <data name="value" id="2" type="varText"/>
  </sbe:message>

  <sbe:message name="SetSiteState" id="8">
    <field name="site" id="1" type="uint8"/>
    <field name="incarnation" id="2" type="int32"/>
    <field name="retired" id="3" type="uint8"/>
    <group name="retiredInstallations" id="4">
      <field name="installationId" id="5" type="int64"/>
    </group>
  </sbe:message>

  <sbe:message name="CompleteInstallation" id="9" description="A new control group has caught up with another site">
    <field name="installationId" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="CompleteCommand" id="10" description="Follows a command's changes; its id is the commandId"/>

  <sbe:message name="DefineInstrumentRules" id="11" sinceVersion="2" description="Takes effect with PublishDefinitions">
    <group name="instruments" id="1">
      <field name="instrumentId" id="2" type="int32"/>
      <field name="lotSize" id="3" type="int32"/>
      <field name="tickSize" id="4" type="int64"/>
      <field name="minQuantity" id="5" type="int64"/>
      <field name="minFillQuantity" id="6" type="int32" sinceVersion="4"/>
    </group>
  </sbe:message>

  <sbe:message name="CloseVenue" id="15" sinceVersion="2" description="Follows a halt of the venue; each site expires its waiting orders">
    <field name="cancelPostings" id="1" type="uint8"/>
    <field name="closeNumber" id="2" type="int32" sinceVersion="3" description="Equal for repeats of one close; 0 if unnumbered"/>
    <field name="seenCloseCount" id="3" type="int32" sinceVersion="3" description="How many numbered closes the author had applied"/>
    <field name="withdrawalId" id="4" type="withdrawalId" sinceVersion="4"/>
    <data name="idText" id="5" type="varText" sinceVersion="4" description="The operator's id, for the list of changes"/>
  </sbe:message>

  <sbe:message name="LoadSchedule" id="17" sinceVersion="4" description="Replaces the schedule, which its id names">
    <field name="timeNanos" id="1" type="int64"/>
    <field name="phase" id="2" type="uint8" description="At timeNanos: 0 for closed, 1 for pre-open and 2 for open"/>
    <field name="closes" id="3" type="uint8" description="Whether it ends a trading day"/>
    <data name="rows" id="4" type="varBytes" description="The body of schedule.load, or empty for no schedule"/>
  </sbe:message>

  <sbe:message name="EnterPhase" id="18" sinceVersion="4" description="One site's copy of a scheduled transition">
    <field name="scheduleId" id="1" type="int64"/>
    <field name="timeNanos" id="2" type="int64"/>
    <field name="phase" id="3" type="uint8"/>
    <field name="cancelPostings" id="4" type="uint8" description="Applies to a close"/>
  </sbe:message>

  <sbe:message name="DefineRiskRules" id="60" sinceVersion="4" description="Takes effect with PublishDefinitions">
    <field name="priceTypeStartNanos" id="6" type="int64" presence="optional" sinceVersion="5"
           description="Earlier trades keep their price type. Without it, the new types apply to all trades"/>
    <group name="instruments" id="1">
      <field name="instrumentId" id="2" type="int32"/>
      <field name="priceBandPercent" id="3" type="int64" description="Scaled like a price"/>
      <field name="maxOrderValue" id="4" type="int64"/>
      <field name="priceType" id="5" type="uint8" description="The client protocol's PriceType"/>
    </group>
  </sbe:message>

  <sbe:message name="DefineReferencePrices" id="61" sinceVersion="4" description="Takes effect with PublishDefinitions">
    <field name="definedCount" id="1" type="int32" description="The number of rows before a log dropped the superseded ones"/>
    <group name="instruments" id="2">
      <field name="instrumentId" id="3" type="int32"/>
      <field name="referencePrice" id="4" type="int64"/>
    </group>
  </sbe:message>

  <sbe:message name="DefineDailyLimits" id="62" sinceVersion="4" description="Takes effect with PublishDefinitions">
    <group name="firms" id="1">
      <field name="firmId" id="2" type="int32"/>
      <field name="maxValue" id="3" type="int64" description="0 removes the limit"/>
    </group>
  </sbe:message>

  <sbe:message name="EditCounterparties" id="50" sinceVersion="4" description="Blocks and allows client firms of one dealer firm">
    <field name="dealerFirmId" id="1" type="int32"/>
    <field name="byDealer" id="2" type="uint8" description="1 for the dealer's own blocks, 0 for the operators'"/>
    <group name="supersededChanges" id="3" description="The changes whose blocks of these firms the author had applied">
      <field name="changeId" id="4" type="int64"/>
    </group>
    <data name="blockedFirmIds" id="5" type="varBytes" description="A bit for each firm id, the lowest first; 0 stands for all firms"/>
    <data name="allowedFirmIds" id="6" type="varBytes"/>
  </sbe:message>

  <sbe:message name="SetQuoteProtection" id="51" sinceVersion="4">
    <field name="maxValue" id="1" type="int64" description="0 removes the protection"/>
    <field name="previousRevision" id="2" type="int64" description="That of the setting that the author had"/>
    <field name="accountId" id="3" type="int32"/>
    <field name="intervalMillis" id="4" type="int32"/>
  </sbe:message>

  <!-- Exchange. A (count, digest) pair identifies the set of changes in a prefix of a log, in any order. -->

  <sbe:message name="ChangeLogHead" id="20" description="From a control group's leader to every node of the cluster">
    <field name="installationId" id="1" type="int64"/>
    <field name="count" id="2" type="int32"/>
    <field name="digest" id="3" type="int64"/>
    <field name="siteTransitionCount" id="4" type="int32" description="The retire and join orders that the log holds"/>
  </sbe:message>

  <sbe:message name="FetchChanges" id="21" description="Names two sets that the requester holds">
    <field name="cursorCount" id="1" type="int32"/>
    <field name="cursorDigest" id="2" type="int64"/>
    <field name="ownCount" id="3" type="int32"/>
    <field name="ownDigest" id="4" type="int64"/>
  </sbe:message>

  <sbe:message name="ChangeBatch" id="22" description="The changes that follow a prefix of the sender's log">
    <field name="installationId" id="1" type="int64"/>
    <field name="startCount" id="2" type="int32"/>
    <field name="startDigest" id="3" type="int64"/>
    <group name="changes" id="4">
      <data name="change" id="5" type="varBytes"/>
    </group>
  </sbe:message>

  <sbe:message name="ReferenceDataChanged" id="23" description="From a control loop to the shards of its own node"/>

  <sbe:message name="FetchHead" id="27" sinceVersion="3" description="To a peer in the site, from a node that hears no control leader"/>

  <sbe:message name="RelayedHead" id="28" sinceVersion="3" description="The control leader's latest head, whose changes the sender holds">
    <field name="count" id="1" type="int32"/>
    <field name="digest" id="2" type="int64"/>
  </sbe:message>

  <!-- Control leases, within a site. -->

  <sbe:message name="LeaseRequest" id="40" sinceVersion="4">
    <field name="processId" id="1" type="int64"/>
    <field name="sentNanos" id="2" type="int64" description="On the requester's monotonic clock"/>
  </sbe:message>

  <sbe:message name="LeaseGrant" id="41" sinceVersion="4" description="Valid once the requester has published this head">
    <field name="processId" id="1" type="int64"/>
    <field name="expiryNanos" id="2" type="int64" description="sentNanos plus what remains of the sender's lease"/>
    <field name="count" id="3" type="int32"/>
    <field name="digest" id="4" type="int64"/>
  </sbe:message>

  <sbe:message name="ProtectedValues" id="52" sinceVersion="4" description="To the other nodes of a site: what the sender's shards have filled or imported">
    <field name="senderId" id="5" type="int64" description="Random, and new with each start of the sender"/>
    <field name="sequence" id="6" type="int64" description="Counts the sender's messages from 1"/>
    <group name="accounts" id="1">
      <field name="accountId" id="2" type="int32"/>
      <field name="triggerCount" id="3" type="int32" description="The site's last trigger that the sender knows"/>
      <field name="value" id="4" type="int64" description="Traded since that trigger and since the last message"/>
    </group>
  </sbe:message>

  <!-- Operator commands. -->

  <sbe:message name="CommandCall" id="30">
    <field name="callId" id="1" type="int64"/>
    <field name="commandId" id="4" type="int64" description="The same on every route that the command takes"/>
    <field name="operatorId" id="5" type="int32" sinceVersion="2" description="The account that sent it; negative if unknown"/>
    <data name="commandName" id="2" type="varText"/>
    <data name="body" id="3" type="varBytes"/>
  </sbe:message>

  <sbe:message name="CommandResult" id="31">
    <field name="callId" id="1" type="int64"/>
    <field name="reason" id="2" type="uint8" description="The client protocol's Reason; NONE on success"/>
    <data name="body" id="3" type="varBytes" description="JSON on success, otherwise the explanation"/>
  </sbe:message>
</sbe:messageSchema>
