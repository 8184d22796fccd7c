<?xml version="1.0" encoding="UTF-8"?>
<!--
  The client protocol. A connection is a TLS stream of frames; a frame is a little-endian int32 length followed by that
  many bytes, which hold one message. Both sides put many frames in one write. docs/integrating/protocol.md describes the flows.

  Compatible changes append fields or add messages and raise the schema version. A receiver skips unknown messages.
  Schema version 4 used the template ids 44 and 45.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.mulberry.protocol" id="1" version="5"
                   byteOrder="littleEndian"
                   description="The client protocol: generated codecs, stream framing and shared value formats">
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
    <composite name="shortText">
      <type name="length" primitiveType="uint8" maxValue="254"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <composite name="varBytes">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>

    <type name="price" primitiveType="int64" description="Fixed point with 8 decimals"/>
    <type name="timestamp" primitiveType="int64" description="Hybrid logical time: nanoseconds since 1970"/>
    <type name="optionalTimestamp" primitiveType="int64" presence="optional" nullValue="0" description="A timestamp, or 0 for none"/>
    <type name="senderId" primitiveType="int64" presence="optional" nullValue="0" description="A session's random positive id, or 0 for none"/>
    <type name="senderTag" primitiveType="int32" presence="optional" nullValue="0" description="32 bits of a senderId, or 0 for none"/>
    <type name="symbol" primitiveType="char" length="16" characterEncoding="US-ASCII" description="ASCII, padded with zero bytes"/>
    <type name="partyName" primitiveType="char" length="64" characterEncoding="UTF-8" description="An account's or a firm's name in UTF-8, padded with zero bytes"/>
    <type name="logPosition" primitiveType="int64" description="Site incarnation * 2^48 + origin log index"/>
    <type name="cursor" primitiveType="int64" length="3" description="One logPosition per site; 0 is the start"/>
    <type name="siteQuantities" primitiveType="int64" length="3" description="One quantity per site"/>

    <enum name="BooleanType" encodingType="uint8">
      <validValue name="FALSE">0</validValue>
      <validValue name="TRUE">1</validValue>
    </enum>
    <enum name="EarlierCopy" encodingType="uint8">
      <validValue name="NOT_CHECKED" description="RequestIdQuery tells whether the shard has logged the id">0</validValue>
      <validValue name="NONE" description="The id exceeds all ids of the account in the shard's events">1</validValue>
      <validValue name="UNKNOWN" description="The gateway lacks the shard's recent events, and a query would wait too">2</validValue>
      <validValue name="INVALID" description="The arguments are invalid under any rules, or another sender has the mass cancel id, so no copy can have run">3</validValue>
    </enum>
    <enum name="AccountRole" encodingType="uint8">
      <validValue name="TRADER" description="Places orders">0</validValue>
      <validValue name="DEALER" description="Posts inventory">1</validValue>
      <validValue name="OPERATOR" description="Administers the venue and reads all accounts; does not trade">2</validValue>
      <validValue name="VIEWER" description="Reads all that an operator does, and changes nothing">3</validValue>
    </enum>
    <enum name="TradeStatus" encodingType="uint8">
      <validValue name="ACCEPTED" description="Only the trade's own site is known to have it, so it is void if that site is lost">0</validValue>
      <validValue name="CONFIRMED" description="A second site has it">1</validValue>
      <validValue name="BUSTED" description="An operator has annulled it, so it must not settle">2</validValue>
    </enum>
    <enum name="RequestKind" encodingType="uint8">
      <validValue name="POSTING">0</validValue>
      <validValue name="ORDER">1</validValue>
    </enum>
    <enum name="Side" encodingType="uint8">
      <validValue name="BUY" description="A buy order or a bid">0</validValue>
      <validValue name="SELL" description="A sell order or an offer">1</validValue>
    </enum>
    <enum name="PriceType" encodingType="uint8">
      <validValue name="UNIT" description="A value is the price times the quantity">0</validValue>
      <validValue name="PERCENT" description="Prices are in percent of par, so a value is a hundredth of that">1</validValue>
    </enum>
    <enum name="TimeInForce" encodingType="uint8">
      <validValue name="IOC">0</validValue>
      <validValue name="FOK">1</validValue>
      <validValue name="DAY">2</validValue>
    </enum>
    <enum name="HistoryView" encodingType="uint8">
      <validValue name="STABLE" description="Merged order up to the frontier; identical at every site">0</validValue>
      <validValue name="LIVE" description="Everything committed at this site, in causal order">1</validValue>
    </enum>
    <enum name="PostingState" encodingType="uint8">
      <validValue name="ACTIVE">0</validValue>
      <validValue name="SUSPENDED">1</validValue>
      <validValue name="AMEND_PENDING">2</validValue>
      <validValue name="CANCEL_PENDING">3</validValue>
      <validValue name="CLOSED">4</validValue>
    </enum>
    <enum name="ReportType" encodingType="uint8">
      <validValue name="POSTED" description="The posting is live; quantity is its total">0</validValue>
      <validValue name="QUEUED" description="The order waits for quota from other sites">1</validValue>
      <validValue name="RESTING" description="The remainder of a DAY order rests at its site">2</validValue>
      <validValue name="FILL" description="A trade of quantity at price, durable on a majority at its origin site">3</validValue>
      <validValue name="EXPIRED" description="The order ended with remainingQuantity unfilled; see reason">4</validValue>
      <validValue name="REJECTED" description="The request changed nothing; see reason">5</validValue>
      <validValue name="AMEND_PENDING" description="The amend is logged and waits for other sites">6</validValue>
      <validValue name="AMENDED" description="The home has applied the amend; price and quantity are the new values. The price holds at each site from its arrival there">7</validValue>
      <validValue name="CANCEL_PENDING" description="This site stopped filling the target; other sites may still fill it">8</validValue>
      <validValue name="CANCELLED" description="No site can fill the target; filledQuantity is its final total, or -1 if only a status query can tell">9</validValue>
      <validValue name="SUSPENDED" description="The origin site stopped filling the posting">10</validValue>
      <validValue name="RESUMED" description="The origin site fills the posting again">11</validValue>
      <validValue name="IN_DOUBT" description="A retired site held quantity of the posting; it is never sold again">12</validValue>
      <validValue name="QUOTE_PROTECTION_TRIGGERED" sinceVersion="5" description="The origin site has withdrawn all of the dealer's postings. It names no request and no instrument">15</validValue>
    </enum>
    <!-- docs/integrating/protocol.md says what a client should do about each reason. -->
    <enum name="Reason" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="SOLD_OUT" description="No site is known to have matching quantity">1</validValue>
      <validValue name="NO_LOCAL_QUOTA" description="Matching quantity exists elsewhere and did not arrive in time">2</validValue>
      <validValue name="MALFORMED_MESSAGE">10</validValue>
      <validValue name="UNKNOWN_INSTRUMENT">11</validValue>
      <validValue name="INVALID_PRICE">12</validValue>
      <validValue name="INVALID_QUANTITY">13</validValue>
      <validValue name="INVALID_ARGUMENT">14</validValue>
      <validValue name="NOT_PERMITTED">15</validValue>
      <validValue name="UNKNOWN_TARGET">16</validValue>
      <validValue name="TARGET_CLOSED">17</validValue>
      <validValue name="STALE_AMEND">18</validValue>
      <validValue name="REQUEST_ID_REUSED">19</validValue>
      <validValue name="QUANTITY_LIMIT">20</validValue>
      <validValue name="HALTED">21</validValue>
      <validValue name="ACCOUNT_DISABLED">22</validValue>
      <validValue name="UNKNOWN_COMMAND">23</validValue>
      <validValue name="REQUEST_EXPIRED">24</validValue>
      <validValue name="PRICE_OUT_OF_BAND" description="The price is too far from the instrument's reference price">30</validValue>
      <validValue name="ORDER_VALUE_LIMIT" description="The value exceeds the instrument's maximum order value">31</validValue>
      <validValue name="DAILY_VALUE_LIMIT" description="The site did not obtain enough of the firm's daily value limit in time">32</validValue>
      <validValue name="OVERLOADED">40</validValue>
      <validValue name="RATE_LIMIT">41</validValue>
      <validValue name="UNAVAILABLE">42</validValue>
      <validValue name="CLOCK_UNSYNCHRONIZED">43</validValue>
      <validValue name="NOT_CAUGHT_UP">44</validValue>
      <validValue name="DISK_FULL">45</validValue>
      <validValue name="OUTCOME_UNKNOWN">60</validValue>
      <validValue name="HISTORY_LOST">61</validValue>
      <validValue name="HISTORY_EXPIRED">62</validValue>
      <validValue name="SITE_RETIRED">63</validValue>
      <validValue name="UNSUPPORTED_VERSION">80</validValue>
      <validValue name="AUTHENTICATION_FAILED">81</validValue>
      <validValue name="PROTOCOL_VIOLATION">82</validValue>
      <validValue name="HEARTBEAT_TIMEOUT">83</validValue>
      <validValue name="SLOW_CONSUMER">84</validValue>
      <validValue name="SHUTTING_DOWN">85</validValue>
    </enum>
    <set name="ReportFlags" encodingType="uint8">
      <choice name="terminal" description="The final outcome of the request named by requestId">0</choice>
      <choice name="queued" description="The order waited for quota, or rested">1</choice>
      <choice name="maker" description="A fill of this account's posting; requestId names the posting">2</choice>
      <choice name="duplicate" description="A repeated answer to a repeated request; not part of the stream">3</choice>
      <choice name="continued" description="The next report comes from the same event (drop copy)">4</choice>
    </set>
  </types>

  <!-- Client: the first message. Others may follow without waiting. An account may hold several connections. -->
  <sbe:message name="Logon" id="1">
    <field name="protocolVersion" id="1" type="uint16" description="1"/>
    <field name="heartbeatIntervalMillis" id="2" type="int32" description="1 to 600,000. The gateway disconnects after three silent intervals"/>
    <data name="account" id="3" type="varText" description="The account's name"/>
    <data name="secret" id="4" type="varText" description="As the operator issued it"/>
  </sbe:message>

  <!-- Gateway: the credentials are valid. A failed logon is answered with Logout. -->
  <sbe:message name="LogonAccepted" id="2">
    <field name="protocolVersion" id="1" type="uint16"/>
    <field name="accountId" id="2" type="int32" description="The account's number in reports"/>
    <field name="role" id="3" type="AccountRole"/>
    <field name="nodeId" id="4" type="uint16" description="site * 256 + node number"/>
    <field name="siteCount" id="5" type="uint8"/>
    <field name="shardCount" id="6" type="uint8"/>
    <field name="requestIdSlot" id="8" type="uint8" sinceVersion="4"
           description="A residue modulo 64 for ids from the clock, which the account's other recent logons did not get. 255 for a Logon of schema version 4"/>
    <field name="referenceTimestamp" id="9" type="optionalTimestamp" sinceVersion="5" description="The node's reference time"/>
    <data name="otherSites" id="7" type="varText" sinceVersion="3"
          description="Where else a cancel can go: host:port of some nodes, with commas between nodes and a semicolon between sites"/>
  </sbe:message>

  <!-- Either side: the last message before the sender closes the connection. -->
  <sbe:message name="Logout" id="3">
    <field name="reason" id="1" type="Reason" description="NONE from a client"/>
    <data name="detail" id="2" type="varText" description="For people; its wording may change"/>
  </sbe:message>

  <!-- Client: sent when the connection is silent. The gateway echoes it at once, unless it is partitioned from its site. -->
  <sbe:message name="Heartbeat" id="4">
    <field name="sequence" id="1" type="int64" description="Any value; the echo repeats it"/>
    <field name="referenceTimestamp" id="2" type="optionalTimestamp" sinceVersion="5" description="In the echo: the node's reference time"/>
  </sbe:message>

  <!-- Gateway: sent once to a connection without a subscription, when the node is warm and reaches every shard. -->
  <sbe:message name="NodeReady" id="9" sinceVersion="1"/>

  <!--
    Gateway: sent after LogonAccepted for each revoked node key, and when another is revoked. If the signature is valid,
    send no Logon to a node with that key.
  -->
  <sbe:message name="KeyRevoked" id="27" sinceVersion="5">
    <data name="keyHash" id="1" type="varText" description="The SHA-256 of the key's SubjectPublicKeyInfo, in lower-case hexadecimal"/>
    <data name="signature" id="2" type="varText" description="In Base64, the authority's SHA256withECDSA signature of 'Mulberry revoked key ' and keyHash"/>
  </sbe:message>

  <!-- Client: limits the SubscribeReports that follows to some shards. Requests for any other shard are rejected, except cancels, whose only report is an unlogged CANCEL_PENDING. -->
  <sbe:message name="SelectShards" id="15" sinceVersion="1">
    <field name="shardMask" id="1" type="uint64" description="One bit for each shard id"/>
  </sbe:message>

  <!--
    Client: flow control, without which only TCP slows the report stream. Reports stop once the node has sent limitBytes
    of frames of all kinds on this connection, or at the end of the replay page that crosses it. They continue from history
    when a later message raises the limit. Other answers are not held back.
  -->
  <sbe:message name="LimitReports" id="16" sinceVersion="2">
    <field name="limitBytes" id="1" type="int64"/>
  </sbe:message>

  <!--
    Client: starts the report stream; required once before any trading request. For each listed shard the
    stream resumes after the cursor; for every other shard it starts at the present or, if its leader does not answer
    within 1 s of startTimestamp, with the events that this site logged or imported after that time. A cursor that is ahead of
    this site blocks nothing: it only suppresses the reports up to it.
  -->
  <sbe:message name="SubscribeReports" id="5">
    <field name="cancelOnDisconnectMillis" id="1" type="int32" description="Mass cancel after this long without a session; 0 disables"/>
    <field name="dropCopy" id="2" type="BooleanType" description="Operators and viewers only: the reports of every account"/>
    <field name="startTimestamp" id="10" type="optionalTimestamp" sinceVersion="5"
           description="The reference time of the session's first subscription, or 0 for now"/>
    <group name="cursors" id="3">
      <field name="shard" id="4" type="uint8"/>
      <field name="cursor" id="5" type="cursor"/>
    </group>
    <group name="unconfirmed" id="6" description="The newest unconfirmed fill of each origin log">
      <field name="shard" id="7" type="uint8"/>
      <field name="origin" id="8" type="uint8"/>
      <field name="position" id="9" type="logPosition"/>
    </group>
  </sbe:message>

  <!--
    Gateway: every report of this account up to each cursor has been sent, or precedes the subscription. A
    shard that was not listed in SubscribeReports appears here before its first report and before any request
    is forwarded to it. Repeated occasionally, to keep replays short.
  -->
  <sbe:message name="StreamPositions" id="6">
    <group name="cursors" id="1">
      <field name="shard" id="2" type="uint8"/>
      <field name="cursor" id="3" type="cursor"/>
    </group>
  </sbe:message>

  <!-- Gateway: the answer to ShardLeadersQuery. A hint only: every node accepts requests for every shard. -->
  <sbe:message name="ShardLeaders" id="7">
    <field name="queryId" id="1" type="int64"/>
    <group name="leaders" id="2">
      <field name="shard" id="3" type="uint8"/>
      <field name="nodeId" id="4" type="uint16" description="0 while the shard has no leader"/>
    </group>
  </sbe:message>

  <!-- Client: asks which node of this site leads each shard. -->
  <sbe:message name="ShardLeadersQuery" id="8">
    <field name="queryId" id="1" type="int64"/>
  </sbe:message>

  <!--
    Dealer: a firm offer or bid. Post, Amend, Order and Cancel start with the same three fields. requestId is
    positive; repeating it repeats the answer. cursor is the newest state of the shard
    that the client has seen.
  -->
  <sbe:message name="Post" id="10">
    <field name="requestId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="cursor" id="3" type="cursor"/>
    <field name="side" id="4" type="Side" description="SELL for an offer, BUY for a bid"/>
    <field name="price" id="5" type="price"/>
    <field name="quantity" id="6" type="int64" description="1 to 10^15"/>
    <field name="minQuantity" id="7" type="int64" description="Smallest fill; 0 for none"/>
    <field name="suspendAfterSilenceMillis" id="8" type="int32" description="Suspend at a site that has lost contact with this one; 0 for the account's or the session's default"/>
    <?may-end-here?>
    <field name="replacedRequestId" id="20" type="int64" sinceVersion="4"
           description="A posting that was just cancelled, and whose time priority this one keeps if it has the same open terms; else 0 or omitted"/>
    <field name="senderTag" id="21" type="senderTag" sinceVersion="5"
           description="Not 0 only if the sender generated requestId, and is the first to send it"/>
    <field name="expiryTimestamp" id="22" type="optionalTimestamp" sinceVersion="5"
           description="The reference time after which the request is rejected, unless a copy has run"/>
    <field name="resend" id="23" type="BooleanType" sinceVersion="5"
           description="An earlier copy may exist. If the request breaks an operator's rule, its rejection is logged, and so is final"/>
    <data name="clientOrderId" id="24" type="shortText" sinceVersion="5" description="The client's own id, for the record; may be empty"/>
    <data name="clientAccount" id="25" type="shortText" sinceVersion="5" description="Likewise, the account to which the client books it"/>
    <data name="parties" id="26" type="shortText" sinceVersion="5" description="Likewise, who else takes part"/>
  </sbe:message>

  <!-- Dealer: changes the price or the lifetime total quantity of a posting. -->
  <sbe:message name="Amend" id="11">
    <field name="requestId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="cursor" id="3" type="cursor"/>
    <field name="targetRequestId" id="4" type="int64" description="The requestId of the Post"/>
    <field name="price" id="5" type="price" description="0 keeps the price"/>
    <field name="quantity" id="6" type="int64" description="Includes fills; 0 keeps the quantity"/>
    <field name="senderTag" id="21" type="senderTag" sinceVersion="5"
           description="Not 0 only if the sender generated requestId, and is the first to send it"/>
    <field name="expiryTimestamp" id="22" type="optionalTimestamp" sinceVersion="5"
           description="The reference time after which the request is rejected, unless a copy has run"/>
    <field name="resend" id="23" type="BooleanType" sinceVersion="5"
           description="An earlier copy may exist. If the request breaks an operator's rule, its rejection is logged, and so is final"/>
  </sbe:message>

  <!-- Trader: a limit order against postings. -->
  <sbe:message name="Order" id="12">
    <field name="requestId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="cursor" id="3" type="cursor"/>
    <field name="side" id="4" type="Side"/>
    <field name="timeInForce" id="5" type="TimeInForce"/>
    <field name="price" id="6" type="price" description="The limit"/>
    <field name="quantity" id="7" type="int64" description="1 to 10^15"/>
    <field name="minQuantity" id="8" type="int64" description="Smallest sum of fills; 0 for none"/>
    <field name="quotaWaitMillis" id="9" type="int32" description="Longest wait for quota, up to 60,000; 250 is usual, and 0 never waits for quota"/>
    <field name="priceProtectionBps" id="10" type="int32" sinceVersion="3"
           description="How much worse than a price within reach a fill may be, in basis points; 10000 for no protection"/>
    <?may-end-here?>
    <field name="replacedTimestamp" id="20" type="timestamp" sinceVersion="4"
           description="That of the first report of a cancelled order that this one replaces; else 0 or omitted"/>
    <field name="senderTag" id="21" type="senderTag" sinceVersion="5"
           description="Not 0 only if the sender generated requestId, and is the first to send it"/>
    <field name="expiryTimestamp" id="22" type="optionalTimestamp" sinceVersion="5"
           description="The reference time after which the request is rejected, unless a copy has run"/>
    <field name="resend" id="23" type="BooleanType" sinceVersion="5"
           description="An earlier copy may exist. If the request breaks an operator's rule, its rejection is logged, and so is final"/>
    <data name="clientOrderId" id="24" type="shortText" sinceVersion="5" description="The client's own id, for the record; may be empty"/>
    <data name="clientAccount" id="25" type="shortText" sinceVersion="5" description="Likewise, the account to which the client books it"/>
    <data name="parties" id="26" type="shortText" sinceVersion="5" description="Likewise, who else takes part"/>
  </sbe:message>

  <!-- Dealer or trader: cancels a posting or an order at any site. It never waits for cursor. -->
  <sbe:message name="Cancel" id="13">
    <field name="requestId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="cursor" id="3" type="cursor"/>
    <field name="targetRequestId" id="4" type="int64" description="The requestId of the Post or Order"/>
  </sbe:message>

  <!--
    Dealer or trader: precedes a MassCancel, and names an earlier posting or order whose copy was lost with its connection. That
    request never runs, or is cancelled. Reports carry massCancelId, and there is no other answer.
  -->
  <sbe:message name="WithdrawRequest" id="19" sinceVersion="3">
    <field name="massCancelId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="targetRequestId" id="3" type="int64"/>
    <field name="atAllSites" id="4" type="BooleanType" description="The copy was sent to another site"/>
  </sbe:message>

  <!-- Dealer or trader: cancels all postings and orders of the account. Each one gets its own reports. -->
  <sbe:message name="MassCancel" id="14">
    <field name="requestId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32" description="-1 for every instrument"/>
    <field name="ageMillis" id="3" type="int64" sinceVersion="3"
           description="Only the sign counts: 0 for a first copy, -1 if an unanswered copy may have run, 1 if a copy was accepted"/>
    <field name="senderId" id="4" type="senderId" sinceVersion="5"
           description="Not 0 only if requestId exceeds that of the sender's earlier mass cancels, which this one supersedes"/>
    <field name="generated" id="5" type="BooleanType" sinceVersion="5"
           description="The sender generated requestId, and is the first to send it. It is refused if another sender has used that id"/>
  </sbe:message>

  <!--
    Gateway: one event as one account sees it. The reports of one origin log arrive in position order. (shard,
    origin, position) identifies the event, and is the fill id. A report whose origin is another site is
    already confirmed.
  -->
  <sbe:message name="ExecutionReport" id="20">
    <field name="shard" id="1" type="uint8"/>
    <field name="origin" id="2" type="uint8" description="The site that logged the event"/>
    <field name="position" id="3" type="logPosition" description="0 for a cancel that is accepted ahead of its event"/>
    <field name="timestamp" id="4" type="timestamp"/>
    <field name="reportType" id="5" type="ReportType"/>
    <field name="reason" id="6" type="Reason"/>
    <field name="flags" id="7" type="ReportFlags"/>
    <field name="side" id="8" type="Side" description="This account's side; 255 if the event does not carry it"/>
    <field name="accountId" id="9" type="int32"/>
    <field name="instrumentId" id="10" type="int32"/>
    <field name="requestId" id="11" type="int64"/>
    <field name="targetRequestId" id="12" type="int64" description="The posting or order that an amend or cancel names; else 0"/>
    <field name="price" id="13" type="price"/>
    <field name="quantity" id="14" type="int64"/>
    <field name="filledQuantity" id="15" type="int64" description="Cumulative; -1 if the event does not carry it"/>
    <field name="remainingQuantity" id="16" type="int64" description="-1 if the event does not carry it"/>
    <field name="counterpartyAccountId" id="17" type="int32" description="Fills only: the account on the other side"/>
    <field name="counterpartyRequestId" id="18" type="int64" description="Fills only: the id of the other side's posting or order"/>
    <field name="senderTag" id="19" type="senderTag" sinceVersion="5"
           description="In the first report of a posting, amend or order: that of the copy that ran"/>
    <data name="counterpartyFirm" id="20" type="shortText" sinceVersion="5" description="Fills only: the firm of the other side, or empty"/>
  </sbe:message>

  <!--
    Gateway: a second site has committed the origin log up to position. Sent while the session has unconfirmed
    fills.
  -->
  <sbe:message name="Confirmation" id="21">
    <field name="shard" id="1" type="uint8"/>
    <field name="origin" id="2" type="uint8"/>
    <field name="position" id="3" type="logPosition"/>
  </sbe:message>

  <!--
    Gateway: this copy of the request was refused without being logged, and changed nothing. After
    OUTCOME_UNKNOWN, or if the client sent the request before, an earlier copy may have been executed.
  -->
  <sbe:message name="RequestRejected" id="22">
    <field name="requestId" id="1" type="int64"/>
    <field name="reason" id="2" type="Reason"/>
    <field name="earlierCopy" id="4" type="EarlierCopy" sinceVersion="4" description="Checked only for OVERLOADED, RATE_LIMIT, invalid arguments and colliding mass cancel ids"/>
    <data name="detail" id="3" type="varText"/>
  </sbe:message>

  <!-- Gateway: every shard concerned has committed the mass cancel at this site. -->
  <sbe:message name="MassCancelAccepted" id="23">
    <field name="requestId" id="1" type="int64"/>
    <field name="repeated" id="2" type="BooleanType" sinceVersion="5"
           description="Every shard knew the id already, so this copy ended nothing"/>
  </sbe:message>

  <!--
    Gateway: this site logs no final report for its copy of a cancel, because another site has logged one. A client that is
    still waiting had passed that report before it sent the copy, and finds it with a RequestStatusQuery.
  -->
  <sbe:message name="CancelEnded" id="25" sinceVersion="4">
    <field name="requestId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
  </sbe:message>

  <!--
    Gateway: the origin site was retired, and the events of that incarnation after lastPosition are lost. Sent
    to a session whose cursor or unconfirmed fills lie beyond it.
  -->
  <sbe:message name="LogClosed" id="24">
    <field name="shard" id="1" type="uint8"/>
    <field name="origin" id="2" type="uint8"/>
    <field name="lastPosition" id="3" type="logPosition"/>
  </sbe:message>

  <!--
    Gateway: sent to a dealer after SubscribeReports, and after each change. A listed site may lack the dealer's recent
    amends and cancels, and fills at the terms that it has.
  -->
  <sbe:message name="UnreachableSites" id="26" sinceVersion="5">
    <field name="siteMask" id="1" type="uint8" description="One bit for each site that some shard of this site has not heard for 1 s, or that is catching up"/>
  </sbe:message>

  <!-- Client: asks which sites may still lack an event, such as that of an AMENDED report. -->
  <sbe:message name="PendingSitesQuery" id="48" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="shard" id="2" type="uint8"/>
    <field name="origin" id="3" type="uint8"/>
    <field name="position" id="4" type="logPosition"/>
  </sbe:message>

  <!-- Gateway: answers PendingSitesQuery. This site has every fill that a site without a bit made before it had the event. -->
  <sbe:message name="PendingSites" id="49" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="siteMask" id="2" type="uint8" description="One bit for each site that has not acknowledged the event, unless its log is closed"/>
  </sbe:message>

  <!-- Gateway: ends any query, subscription or operator request. The client chooses each queryId. -->
  <sbe:message name="QueryRejected" id="30">
    <field name="queryId" id="1" type="int64"/>
    <field name="reason" id="2" type="Reason"/>
    <data name="detail" id="3" type="varText"/>
  </sbe:message>

  <!-- Client: asks any site for its reports whose requestId or targetRequestId is the given one. -->
  <sbe:message name="RequestStatusQuery" id="31">
    <field name="queryId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="cursor" id="3" type="cursor"/>
    <field name="requestId" id="4" type="int64"/>
    <field name="minTimestamp" id="5" type="timestamp" sinceVersion="4" description="Earlier reports are skipped, which shortens the search; 0 for all"/>
  </sbe:message>

  <!-- Gateway: one part of the answer. No reports means that this site retains nothing of the request. -->
  <sbe:message name="RequestStatus" id="32">
    <field name="queryId" id="1" type="int64"/>
    <field name="cursor" id="2" type="cursor"/>
    <field name="last" id="3" type="BooleanType" description="Whether this is the last part"/>
    <field name="archivedThroughTimestamp" id="5" type="timestamp" sinceVersion="4"
           description="In the last part: reports of the request up to this time may be archived; 0 if none can be"/>
    <data name="reports" id="4" type="varBytes" description="ExecutionReport frames, in history order"/>
  </sbe:message>

  <!-- Client: asks whether this site has logged a request of the account. It reads no history. -->
  <sbe:message name="RequestIdQuery" id="46" sinceVersion="4">
    <field name="queryId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="requestId" id="3" type="int64"/>
  </sbe:message>

  <!-- Gateway: answers RequestIdQuery. -->
  <sbe:message name="RequestIdStatus" id="47" sinceVersion="4">
    <field name="queryId" id="1" type="int64"/>
    <field name="mayHaveRun" id="2" type="BooleanType" description="Whether it was logged, or is older than the shard remembers"/>
    <field name="highestRequestId" id="3" type="int64" description="No posting, amend, order or cancel of the account above it has run in this shard"/>
  </sbe:message>

  <!-- Client: looks up one symbol or, if symbol is empty, lists one page of instruments in id order. -->
  <sbe:message name="InstrumentQuery" id="33">
    <field name="queryId" id="1" type="int64"/>
    <field name="firstInstrumentId" id="2" type="int32" description="The start of the page, which has up to 3,000 instruments"/>
    <field name="symbol" id="3" type="symbol"/>
  </sbe:message>

  <!-- Gateway: the answer to InstrumentQuery. Ids run from 0; the id and shard of a symbol never change. -->
  <sbe:message name="InstrumentList" id="34">
    <field name="queryId" id="1" type="int64"/>
    <field name="instrumentCount" id="2" type="int32" description="The number of instruments on the venue"/>
    <group name="instruments" id="3">
      <field name="instrumentId" id="4" type="int32"/>
      <field name="shard" id="5" type="uint8"/>
      <field name="halted" id="6" type="BooleanType"/>
      <field name="symbol" id="7" type="symbol"/>
    </group>
    <group name="rules" id="8" sinceVersion="3" description="Those of the instruments that have a rule or are delisted">
      <field name="instrumentId" id="9" type="int32"/>
      <field name="delisted" id="10" type="BooleanType" description="It never trades again, and is also halted"/>
      <field name="tickSize" id="11" type="price" description="Prices are multiples of it; 0 for none"/>
      <field name="lotSize" id="12" type="int32" description="Quantities are multiples of it; 0 for none"/>
      <field name="minQuantity" id="13" type="int64" description="The smallest posting or order; 0 for none"/>
    </group>
    <group name="fillRules" id="14" sinceVersion="5" description="Those of the instruments that have a minimum fill quantity">
      <field name="instrumentId" id="15" type="int32"/>
      <field name="minFillQuantity" id="16" type="int32" description="The smallest fill, and the smallest remainder of a posting"/>
    </group>
    <group name="riskRules" id="17" sinceVersion="5" description="Those of the instruments that have a risk rule">
      <field name="instrumentId" id="18" type="int32"/>
      <field name="referencePrice" id="19" type="price" description="The middle of the price band; 0 for no band"/>
      <field name="priceBandPercent" id="20" type="price" description="Half of the band's width, in percent of referencePrice; 0 for no band"/>
      <field name="maxOrderValue" id="21" type="int64" description="The highest value of a posting or order; 0 for none"/>
      <field name="priceType" id="22" type="PriceType"/>
    </group>
  </sbe:message>

  <!-- Client: asks for the book once, or subscribes to conflated updates of it. -->
  <sbe:message name="BookQuery" id="35">
    <field name="queryId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="cursor" id="3" type="cursor"/>
    <field name="depth" id="4" type="uint16" description="Price levels per side, 1 to 1,000"/>
    <field name="updateIntervalMillis" id="5" type="int32" description="Shortest time between updates; 0 for a single answer"/>
  </sbe:message>

  <!-- Gateway: a whole book, best price first on each side. A subscription repeats it after a change. -->
  <sbe:message name="Book" id="36">
    <field name="queryId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="cursor" id="3" type="cursor"/>
    <field name="halted" id="4" type="BooleanType"/>
    <group name="levels" id="5">
      <field name="side" id="6" type="Side"/>
      <field name="price" id="7" type="price"/>
      <field name="localQuantity" id="8" type="int64" description="Tradable at this site without waiting"/>
      <field name="venueQuantity" id="9" type="int64" description="Unfilled at all sites, as far as this site knows"/>
      <field name="postingCount" id="10" type="int32"/>
    </group>
  </sbe:message>

  <!-- Client: ends a book subscription. There is no answer. -->
  <sbe:message name="Unsubscribe" id="37">
    <field name="queryId" id="1" type="int64"/>
  </sbe:message>

  <!-- Client: asks where the quantity of each posting is. A dealer sees its own postings, an operator all. -->
  <sbe:message name="QuotaQuery" id="38">
    <field name="queryId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="cursor" id="3" type="cursor"/>
  </sbe:message>

  <!-- Gateway: one part of the answer. issued = filled + retired + shares + reserves + inFlight + inDoubt. -->
  <sbe:message name="Quota" id="39">
    <field name="queryId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="cursor" id="3" type="cursor"/>
    <field name="last" id="4" type="BooleanType" description="Whether this is the last part"/>
    <group name="postings" id="5">
      <field name="accountId" id="6" type="int32"/>
      <field name="requestId" id="7" type="int64"/>
      <field name="homeSite" id="8" type="uint8"/>
      <field name="side" id="9" type="Side"/>
      <field name="state" id="10" type="PostingState"/>
      <field name="price" id="11" type="price"/>
      <field name="issued" id="12" type="int64"/>
      <field name="filled" id="13" type="int64"/>
      <field name="retired" id="14" type="int64" description="Withdrawn by a reduction or a cancel"/>
      <field name="shares" id="15" type="siteQuantities"/>
      <field name="reserves" id="16" type="siteQuantities"/>
      <field name="inFlight" id="17" type="int64"/>
      <field name="inDoubt" id="18" type="int64"/>
      <field name="stranded" id="19" type="int64" description="The part of shares, reserves and inFlight held by unreachable sites"/>
    </group>
  </sbe:message>

  <!-- Client: reads one page of a shard's history. An operator sees every event, another account only its own. -->
  <sbe:message name="HistoryQuery" id="40">
    <field name="queryId" id="1" type="int64"/>
    <field name="shard" id="2" type="uint8"/>
    <field name="instrumentId" id="3" type="int32" description="-1 for every instrument of the shard"/>
    <field name="cursor" id="4" type="cursor"/>
    <field name="view" id="5" type="HistoryView"/>
    <field name="after" id="6" type="cursor" description="The page starts after this cursor"/>
    <field name="maxEventCount" id="7" type="int32" description="At least 1"/>
  </sbe:message>

  <!-- Gateway: the answer to HistoryQuery. A page may be short, or empty, before the end is reached. -->
  <sbe:message name="HistoryPage" id="41">
    <field name="queryId" id="1" type="int64"/>
    <field name="shard" id="2" type="uint8"/>
    <field name="nextCursor" id="3" type="cursor" description="The value of after for the next page"/>
    <field name="frontier" id="4" type="timestamp" description="The time up to which this site has the events of every site"/>
    <field name="endReached" id="5" type="BooleanType"/>
    <group name="events" id="6">
      <field name="origin" id="7" type="uint8"/>
      <field name="position" id="8" type="logPosition"/>
      <field name="timestamp" id="9" type="timestamp"/>
      <data name="eventType" id="10" type="varText"/>
      <data name="fields" id="11" type="varText" description="A JSON object"/>
    </group>
  </sbe:message>

  <!-- Client: asks for the digest of a shard's stable history. -->
  <sbe:message name="DigestQuery" id="42">
    <field name="queryId" id="1" type="int64"/>
    <field name="shard" id="2" type="uint8"/>
    <field name="throughTimestamp" id="3" type="timestamp" description="0 for the frontier; NOT_CAUGHT_UP if beyond it"/>
  </sbe:message>

  <!-- Gateway: sites that answer for the same throughTimestamp give the same cursor and digest. -->
  <sbe:message name="Digest" id="43">
    <field name="queryId" id="1" type="int64"/>
    <field name="shard" id="2" type="uint8"/>
    <field name="throughTimestamp" id="3" type="timestamp"/>
    <field name="cursor" id="4" type="cursor" description="The last event of each origin log that the digest covers"/>
    <field name="digest" id="5" type="int64"/>
    <field name="liveCursor" id="6" type="cursor" description="The end of each origin log at this site"/>
  </sbe:message>

  <!--
    Client: reads one page of the trades in one origin log. An operator or viewer sees all, another account its own. An empty
    range checks the names, and returns the ends of the logs.
  -->
  <sbe:message name="TradeQuery" id="60" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="shard" id="2" type="uint8"/>
    <field name="origin" id="3" type="uint8"/>
    <field name="cursor" id="4" type="cursor"/>
    <field name="afterPosition" id="5" type="logPosition" description="The page starts after it"/>
    <field name="throughPosition" id="6" type="logPosition" description="The last event of the range"/>
    <field name="minTimestamp" id="7" type="timestamp" description="Earlier events are skipped without being read, even if archived; 0 for all"/>
    <field name="instrumentId" id="8" type="int32" description="-1 for every instrument of the shard"/>
    <field name="account" id="9" type="partyName" description="Only the trades of this account; empty for all"/>
    <field name="firm" id="10" type="partyName" description="Only the trades in which this firm is on either side; empty for all"/>
    <field name="bustsAsRows" id="11" type="BooleanType"
           description="For a follower: no fill has the status BUSTED, and the first bust of each is a further row with its own timestamp"/>
  </sbe:message>

  <!-- Gateway: the answer to TradeQuery. A page may be short, or empty, before the range ends. -->
  <sbe:message name="TradePage" id="61" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="cursor" id="2" type="cursor" description="The end of each origin log at this site"/>
    <field name="timestamp" id="3" type="timestamp" description="The present, which no event up to cursor exceeds"/>
    <field name="unreachableSiteMask" id="4" type="uint8" description="One bit for each site whose recent events this site may lack"/>
    <field name="nextPosition" id="5" type="logPosition" description="The next afterPosition; throughPosition at the end"/>
    <group name="parties" id="6" description="The accounts that the rows name">
      <field name="accountId" id="7" type="int32"/>
      <data name="accountName" id="8" type="varText" description="Empty for the counterparty of a trader or dealer"/>
      <data name="firmName" id="9" type="varText" description="Empty if the account has none"/>
    </group>
    <group name="trades" id="10">
      <field name="position" id="11" type="logPosition" description="With the query's shard and fillOrigin, the fill id"/>
      <field name="fillOrigin" id="43" type="uint8"/>
      <field name="bustOrigin" id="41" type="uint8"/>
      <field name="bustPosition" id="42" type="logPosition" description="That of the bust's event if the status is BUSTED; else 0"/>
      <field name="timestamp" id="12" type="timestamp"/>
      <field name="status" id="13" type="TradeStatus"/>
      <field name="instrumentId" id="14" type="int32"/>
      <field name="symbol" id="15" type="symbol"/>
      <field name="takerSide" id="16" type="Side" description="The side of the trader's order"/>
      <field name="price" id="17" type="price"/>
      <field name="quantity" id="18" type="int64"/>
      <field name="buyerAccountId" id="19" type="int32"/>
      <field name="buyerRequestId" id="20" type="int64"/>
      <field name="sellerAccountId" id="21" type="int32"/>
      <field name="sellerRequestId" id="22" type="int64"/>
      <field name="priceType" id="40" type="PriceType"/>
    </group>
    <data name="timeZone" id="23" type="varText" description="That of the venue's schedule, such as America/New_York. UTC without a schedule"/>
  </sbe:message>

  <!-- Client: lists a shard's live postings and waiting orders, of all sites. An operator or viewer sees all, another account its own. -->
  <sbe:message name="OpenRequestQuery" id="62" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="shard" id="2" type="uint8"/>
    <field name="cursor" id="3" type="cursor"/>
    <field name="instrumentId" id="4" type="int32" description="-1 for every instrument of the shard"/>
    <field name="requestId" id="5" type="int64" description="Only this request of the account and the instrument; 0 for all"/>
    <field name="account" id="6" type="partyName" description="Only the requests of this account; empty for all"/>
    <field name="firm" id="7" type="partyName" description="Only the requests of this firm's accounts; empty for all"/>
  </sbe:message>

  <!-- Gateway: one part of the answer to OpenRequestQuery or OperatorCancel. A request that stays open meanwhile is in exactly one part. -->
  <sbe:message name="OpenRequestPage" id="63" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="cursor" id="2" type="cursor"/>
    <field name="last" id="3" type="BooleanType" description="Whether this is the last part"/>
    <field name="unreachableSiteMask" id="4" type="uint8" description="One bit for each site whose recent events this site may lack"/>
    <group name="parties" id="5" description="The accounts that the rows name">
      <field name="accountId" id="6" type="int32"/>
      <data name="accountName" id="7" type="varText"/>
      <data name="firmName" id="8" type="varText" description="Empty if the account has none"/>
    </group>
    <group name="requests" id="9">
      <field name="kind" id="10" type="RequestKind"/>
      <field name="accountId" id="11" type="int32"/>
      <field name="requestId" id="12" type="int64"/>
      <field name="instrumentId" id="13" type="int32"/>
      <field name="symbol" id="14" type="symbol"/>
      <field name="site" id="15" type="uint8" description="A posting's home, or where an order waits"/>
      <field name="side" id="16" type="Side"/>
      <field name="state" id="17" type="PostingState" description="An order is ACTIVE or CANCEL_PENDING"/>
      <field name="price" id="18" type="price"/>
      <field name="quantity" id="19" type="int64" description="The total, with fills and any quantity in doubt"/>
      <field name="filledQuantity" id="20" type="int64"/>
      <field name="remainingQuantity" id="21" type="int64"/>
    </group>
  </sbe:message>

  <!--
    Operator: cancels a live posting or waiting order of any account. The answer is an OpenRequestPage with the target's state
    before this copy. Repeat it until no row is left whose state is not CANCEL_PENDING, and the cancel is accepted, or until
    no row is left, and it is final. The account's reports have the requestId 0.
  -->
  <sbe:message name="OperatorCancel" id="64" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="cursor" id="3" type="cursor"/>
    <field name="targetRequestId" id="4" type="int64"/>
    <field name="account" id="5" type="partyName" description="The owner of the target"/>
  </sbe:message>

  <!--
    Gateway: an operator has annulled a fill of this account. It is part of the report stream, like an ExecutionReport. A drop
    copy gets the trader's side. Sites that do not reach each other can each log a bust of one fill.
  -->
  <sbe:message name="FillBusted" id="70" sinceVersion="5">
    <field name="shard" id="1" type="uint8"/>
    <field name="origin" id="2" type="uint8" description="The site that logged the bust"/>
    <field name="position" id="3" type="logPosition"/>
    <field name="timestamp" id="4" type="timestamp"/>
    <field name="fillOrigin" id="5" type="uint8"/>
    <field name="fillPosition" id="6" type="logPosition" description="With shard and fillOrigin, the fill id"/>
    <field name="fillTimestamp" id="7" type="timestamp"/>
    <field name="maker" id="8" type="BooleanType" description="Whether requestId names a posting"/>
    <field name="side" id="9" type="Side" description="This account's side"/>
    <field name="accountId" id="10" type="int32"/>
    <field name="instrumentId" id="11" type="int32"/>
    <field name="requestId" id="12" type="int64"/>
    <field name="price" id="13" type="price"/>
    <field name="quantity" id="14" type="int64"/>
    <field name="counterpartyAccountId" id="15" type="int32"/>
    <field name="counterpartyRequestId" id="16" type="int64"/>
    <data name="reason" id="17" type="shortText" description="The operator's text"/>
  </sbe:message>

  <!--
    Client: reads one page of the live history of a request, and is answered with HistoryPage. It has the events that name the
    request as their request, target or posting. An operator or viewer sees every account's, another account its own.
  -->
  <sbe:message name="RequestHistoryQuery" id="71" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="cursor" id="3" type="cursor"/>
    <field name="requestId" id="4" type="int64"/>
    <field name="after" id="5" type="cursor" description="The page starts after this cursor"/>
    <field name="account" id="6" type="partyName" description="Only the request of this account; empty for all"/>
  </sbe:message>

  <!-- Operator: annuls a fill, unless this site knows a bust of it. Repeat it until BustStatus has a position. -->
  <sbe:message name="BustFill" id="72" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="shard" id="2" type="uint8"/>
    <field name="fillOrigin" id="3" type="uint8"/>
    <field name="cursor" id="4" type="cursor"/>
    <field name="fillPosition" id="5" type="logPosition"/>
    <data name="reason" id="6" type="shortText" description="Not empty"/>
  </sbe:message>

  <!-- Gateway: the answer to BustFill, with the fill's state before this copy. -->
  <sbe:message name="BustStatus" id="73" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="cursor" id="2" type="cursor"/>
    <field name="origin" id="3" type="uint8"/>
    <field name="position" id="4" type="logPosition" description="That of the bust's event, or 0 if this site has none yet"/>
    <field name="confirmed" id="5" type="BooleanType" description="Whether the bust survives the loss of a site"/>
    <field name="instrumentId" id="6" type="int32"/>
    <field name="price" id="7" type="price"/>
    <field name="quantity" id="8" type="int64"/>
  </sbe:message>

  <!-- Client: reads the access log of the connection's node. An operator or viewer sees every account's records, another account its own. -->
  <sbe:message name="AccessLogQuery" id="74" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="requestId" id="2" type="int64" description="Only the refusals of this request; 0 for all refusals and logons"/>
    <field name="minTimestamp" id="3" type="timestamp" description="Earlier records are skipped; 0 for all"/>
    <field name="account" id="4" type="partyName" description="Only the records of this account; empty for all"/>
  </sbe:message>

  <!-- Gateway: the answer to AccessLogQuery. -->
  <sbe:message name="AccessLogPage" id="75" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="truncated" id="2" type="BooleanType" description="Whether older records were selected too, and did not fit"/>
    <field name="droppedCount" id="3" type="int64" description="The records of any account that the retained files note as dropped, from minTimestamp on"/>
    <data name="records" id="4" type="varText" description="One JSON object for each line"/>
  </sbe:message>

  <!--
    Operator: one chunk of a named command. Chunks repeat the other fields; the command runs after the last
    one.
  -->
  <sbe:message name="OperatorRequest" id="50">
    <field name="queryId" id="1" type="int64"/>
    <field name="commandId" id="5" type="int64" description="Random, and kept in a resend; a change applies once per account, id and arguments"/>
    <field name="last" id="2" type="BooleanType" description="Whether this is the last chunk. One holds up to 61,440 bytes of body, and all up to 1,040,000"/>
    <data name="commandName" id="3" type="varText"/>
    <data name="body" id="4" type="varBytes" description="Concatenated: UTF-8 lines of tab-separated arguments"/>
  </sbe:message>

  <!-- Gateway: one chunk of a command's JSON result. A failed command is answered with QueryRejected. -->
  <sbe:message name="OperatorResponse" id="51">
    <field name="queryId" id="1" type="int64"/>
    <field name="last" id="2" type="BooleanType" description="Whether this is the last chunk"/>
    <data name="body" id="3" type="varBytes"/>
  </sbe:message>

  <!-- Operator: asks for one page of an origin log, archived events included. It serves backups. -->
  <sbe:message name="LogQuery" id="80" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="shard" id="2" type="uint8"/>
    <field name="origin" id="3" type="uint8"/>
    <field name="fromIndex" id="4" type="int64"/>
    <field name="toIndex" id="5" type="int64"/>
  </sbe:message>

  <!-- Gateway: consecutive events in the nodes' own encoding, or none if the log ends before fromIndex. -->
  <sbe:message name="LogPage" id="81" sinceVersion="5">
    <field name="queryId" id="1" type="int64"/>
    <field name="lastHash" id="2" type="int64" description="The log's running hash at the last event"/>
    <data name="events" id="3" type="varBytes"/>
  </sbe:message>
</sbe:messageSchema>
