<?xml version="1.0" encoding="UTF-8"?>
<!--
  Between a gateway loop and a shard leader of the same site.

  A subscription is an ordered channel in both directions. Each transport message is a RequestBatch or a FeedBatch
  followed by its items, which are SBE messages too. Batches are numbered from 1, and any gap ends the subscription.
  Queries are outside the subscription: the gateway repeats each step until it is answered.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.mulberry.node.feed.codec" id="5"
                   version="3" byteOrder="littleEndian">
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
    <type name="cursor" primitiveType="int64" length="3" description="One log position of the client protocol per site"/>
    <type name="flag" primitiveType="uint8"/>
    <type name="reason" primitiveType="uint8" description="The value of the client protocol's Reason"/>
    <type name="account" primitiveType="int32" description="An account id, or -1 for every account"/>
  </types>

  <!-- Gateway: sequence 1 opens the subscription. A batch without a command is answered at once. -->
  <sbe:message name="RequestBatch" id="1">
    <field name="subscriptionId" id="1" type="int64" description="Rises by 1 from a random value per process"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="term" id="3" type="int64"/>
    <field name="firstUnansweredNumber" id="4" type="int64" description="The gateway has the outcome of every lower command number"/>
  </sbe:message>

  <!-- RequestBatch item: an engine command to propose. -->
  <sbe:message name="Command" id="2">
    <field name="commandNumber" id="1" type="int64" description="Rises within a subscription"/>
    <field name="refusable" id="2" type="flag" description="0 for a cancel, and if an earlier copy may have run"/>
    <field name="accountId" id="3" type="int32"/>
    <field name="requestId" id="4" type="int64"/>
    <field name="instrumentId" id="6" type="int32" sinceVersion="2"/>
    <field name="repeatOnly" id="7" type="flag" sinceVersion="2"
           description="1 if it breaks a current rule. Unless it repeats a request, it is refused with the reason NONE"/>
    <data name="command" id="5" type="Bytes"/>
  </sbe:message>

  <!-- RequestBatch item: asks for one ReplayPage. -->
  <sbe:message name="ReplayRequest" id="3">
    <field name="replayId" id="1" type="int64"/>
    <field name="fromPresent" id="2" type="flag"/>
    <field name="startTimestamp" id="6" type="int64" description="If positive, the answer is an empty page that ends at this time"/>
    <group name="streams" id="3">
      <field name="accountId" id="4" type="account"/>
      <field name="after" id="5" type="cursor"/>
    </group>
  </sbe:message>

  <!-- RequestBatch item: the gateway has no more sessions of the account. -->
  <sbe:message name="RemoveAccount" id="4">
    <field name="accountId" id="1" type="account"/>
  </sbe:message>

  <!-- RequestBatch item: the gateway has a cancel-on-disconnect session of the account. -->
  <sbe:message name="Presence" id="5">
    <field name="accountId" id="1" type="int32"/>
    <field name="timeoutMillis" id="2" type="int32" description="0 once the last such session has ended"/>
  </sbe:message>

  <!-- Leader: the fields describe the state after the batch's items. -->
  <sbe:message name="FeedBatch" id="10">
    <field name="subscriptionId" id="1" type="int64"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="appliedCommandNumber" id="3" type="int64" description="Commands up to it were applied or refused"/>
    <field name="cursor" id="4" type="cursor"/>
    <field name="confirmedPosition" id="5" type="int64" description="Of this site's origin log"/>
    <field name="receivedSequence" id="6" type="int64" sinceVersion="3" description="Of the last RequestBatch"/>
    <field name="unreachableSiteMask" id="7" type="uint8"/>
  </sbe:message>

  <!-- FeedBatch item: an event of an account in the subscription's filter. -->
  <sbe:message name="LiveEvent" id="11">
    <field name="origin" id="1" type="uint8"/>
    <field name="position" id="2" type="int64"/>
    <data name="event" id="3" type="Bytes"/>
  </sbe:message>

  <!-- FeedBatch item: the requested accounts' events up to next, in causal order. -->
  <sbe:message name="ReplayPage" id="12">
    <field name="replayId" id="1" type="int64"/>
    <field name="reason" id="2" type="reason" description="With HISTORY_EXPIRED, next precedes the oldest event"/>
    <field name="live" id="3" type="flag" description="next is the end of the logs, and the accounts joined the filter"/>
    <field name="next" id="4" type="cursor"/>
    <group name="events" id="5">
      <field name="origin" id="6" type="uint8"/>
      <field name="position" id="7" type="int64"/>
      <data name="event" id="8" type="Bytes"/>
    </group>
  </sbe:message>

  <!-- FeedBatch item: precedes a live ReplayPage, for each of its accounts of which the shard has logged a request. -->
  <sbe:message name="HighestRequestId" id="23" sinceVersion="3">
    <field name="accountId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int64"/>
  </sbe:message>

  <!-- FeedBatch item: the command changed nothing and left no event. -->
  <sbe:message name="CommandRefused" id="13">
    <field name="commandNumber" id="1" type="int64"/>
    <field name="reason" id="2" type="reason"/>
    <field name="accountAtLimit" id="3" type="uint8" description="1 if the account holds its share of the engines' rows"/>
    <field name="idMayBeEvicted" id="4" type="uint8" description="1 if REQUEST_ID_REUSED for a mass cancel does not prove a collision"/>
  </sbe:message>

  <!-- FeedBatch item: the command repeats a request whose first event is at firstPosition of this site's log. -->
  <sbe:message name="CommandDuplicate" id="14">
    <field name="commandNumber" id="1" type="int64"/>
    <field name="firstPosition" id="2" type="int64"/>
  </sbe:message>

  <!-- FeedBatch item: the cancel is committed, and gets its event once the shard may stamp. -->
  <sbe:message name="CancelDeferred" id="15">
    <field name="commandNumber" id="1" type="int64"/>
    <field name="targetRequestId" id="2" type="int64"/>
  </sbe:message>

  <!-- FeedBatch item: the end of a retired incarnation's log. It precedes any position of a later incarnation. -->
  <sbe:message name="ClosedLog" id="16">
    <field name="origin" id="1" type="uint8"/>
    <field name="lastPosition" id="2" type="int64"/>
  </sbe:message>

  <!-- Any replica: the answer to a RequestBatch that does not continue an open subscription. -->
  <sbe:message name="SubscriptionEnded" id="17">
    <field name="subscriptionId" id="1" type="int64"/>
  </sbe:message>

  <!-- Gateway: one step of a validated client query. -->
  <sbe:message name="Query" id="20">
    <field name="stepId" id="1" type="int64"/>
    <field name="term" id="2" type="int64"/>
    <field name="accountId" id="3" type="account" description="Whose data the client may see"/>
    <field name="duplicatePosition" id="4" type="int64" description="If not 0, repeats the answer that starts there"/>
    <field name="continuation" id="5" type="cursor" description="Zeros, or the value in the previous step's result"/>
    <data name="frame" id="6" type="Bytes" description="The query in the client protocol"/>
  </sbe:message>

  <!-- Leader: frames of the client protocol for the gateway to pass on. -->
  <sbe:message name="QueryResult" id="21">
    <field name="stepId" id="1" type="int64"/>
    <field name="last" id="2" type="flag"/>
    <field name="continuation" id="3" type="cursor"/>
    <field name="unformatted" id="4" type="flag" description="frames holds one HistoryEvents message instead"/>
    <data name="frames" id="5" type="Bytes"/>
  </sbe:message>

  <!-- Inside a QueryResult: a client's HistoryPage whose events are still in the engine's encoding. -->
  <sbe:message name="HistoryEvents" id="22">
    <field name="queryId" id="1" type="int64"/>
    <field name="shard" id="2" type="uint8"/>
    <field name="frontier" id="3" type="int64"/>
    <field name="endReached" id="4" type="flag"/>
    <field name="next" id="5" type="cursor"/>
    <group name="events" id="6">
      <field name="origin" id="7" type="uint8"/>
      <field name="position" id="8" type="int64"/>
      <data name="event" id="9" type="Bytes"/>
    </group>
  </sbe:message>

  <!-- Between the gateway loops of a site, when one of them cannot reach a shard's leader. -->
  <sbe:message name="RouteRequest" id="30" sinceVersion="3">
    <field name="shard" id="1" type="uint8"/>
  </sbe:message>

  <!-- The sender reaches the leader directly. -->
  <sbe:message name="RouteOffer" id="31" sinceVersion="3">
    <field name="shard" id="1" type="uint8"/>
    <field name="leaderNodeId" id="2" type="int32"/>
    <field name="term" id="3" type="int64"/>
  </sbe:message>

  <!-- Followed by one whole message to or from the shard at shardAddress. -->
  <sbe:message name="Forwarded" id="32" sinceVersion="3">
    <field name="shardAddress" id="1" type="int32"/>
    <field name="fromShard" id="2" type="flag"/>
  </sbe:message>
</sbe:messageSchema>
