<?xml version="1.0" encoding="UTF-8"?>
<!-- The command log of a shard. A change to the matching rules raises the version, which every entry carries. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.mulberry.engine.command" id="2" version="7"
                   byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="eventBytes">
      <type name="length" primitiveType="uint32" maxValue="1048576"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <type name="flag" primitiveType="uint8" description="0 or 1"/>
    <composite name="RequestOptions" description="Ends a post, amend or order. It is no argument of the request">
      <type name="senderTag" primitiveType="int32" description="For the request's first event, or 0. Needs rules version 6"/>
      <type name="expiryTimestamp" primitiveType="int64" description="If not 0, a later first copy is rejected. Needs rules version 6"/>
      <type name="rejectionReason" primitiveType="uint8" description="If not 0, the protocol's Reason with which a first copy is rejected"/>
    </composite>
    <enum name="PolicyKind" encodingType="uint8">
      <validValue name="STATIC" description="Equal shares that never move">0</validValue>
      <validValue name="NAIVE" description="Equal shares, and one request per short order">1</validValue>
      <validValue name="BATCHED" description="Equal shares, and requests granted together every 100 ms">2</validValue>
      <validValue name="FORECAST" description="Shares that follow each site's demand">3</validValue>
    </enum>
  </types>

  <!-- Starts every entry. Each command follows as an int32 length and a message. -->
  <sbe:message name="EntryHeader" id="1">
    <field name="wallNanos" id="1" type="int64" description="The checked wall time, or UNSTAMPED"/>
    <field name="shardTimeNanos" id="2" type="int64" description="Monotonic across leaders; drives all timers"/>
    <field name="originVerified" id="3" type="flag" description="0 while the site may have been rolled back"/>
    <field name="earliestReferenceNanos" id="4" type="int64" sinceVersion="5" description="Reference time is at least this"/>
    <field name="latestReferenceNanos" id="5" type="int64" sinceVersion="5" description="Reference time is at most this"/>
    <field name="newLeadership" id="6" type="flag" sinceVersion="5" description="1 if this leadership has stamped no earlier entry"/>
    <field name="firstPeerSilenceMillis" id="7" type="int32" sinceVersion="5" description="The time since the last contact with the next site"/>
    <field name="secondPeerSilenceMillis" id="8" type="int32" sinceVersion="5"/>
    <field name="scansDeferred" id="9" type="flag" sinceVersion="6" description="1 if the leader has no time for scans and sweeps in this entry"/>
  </sbe:message>

  <!-- A dealer's firm offer or bid. From version 6, the three client texts of the protocol's Post follow it, unless all are empty. -->
  <sbe:message name="PostCommand" id="2">
    <field name="accountId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="side" id="4" type="uint8" description="The value of the protocol's Side"/>
    <field name="price" id="5" type="int64"/>
    <field name="quantity" id="6" type="int64"/>
    <field name="minQuantity" id="7" type="int64"/>
    <field name="suspendAfterSilenceMillis" id="8" type="int32"/>
    <?may-end-here?>
    <field name="replacedRequestId" id="9" type="int64" sinceVersion="5" description="If positive, the posting that this one replaces"/>
    <field name="defaultSuspendAfterMillis" id="10" type="int32" sinceVersion="6"
           description="Applies if suspendAfterSilenceMillis is 0. It is no argument of the request, so a resend may have another"/>
    <field name="options" id="20" type="RequestOptions" sinceVersion="6"/>
  </sbe:message>

  <!-- Changes the price or the lifetime total of a posting; 0 keeps a value. -->
  <sbe:message name="AmendCommand" id="3">
    <field name="accountId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="targetRequestId" id="4" type="int64"/>
    <field name="price" id="5" type="int64"/>
    <field name="quantity" id="6" type="int64"/>
    <?may-end-here?>
    <field name="options" id="20" type="RequestOptions" sinceVersion="6"/>
  </sbe:message>

  <!-- A trader's limit order. Client texts follow it as they do a PostCommand. -->
  <sbe:message name="OrderCommand" id="4">
    <field name="accountId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="side" id="4" type="uint8" description="The value of the protocol's Side"/>
    <field name="timeInForce" id="5" type="uint8" description="The value of the protocol's TimeInForce"/>
    <field name="price" id="6" type="int64"/>
    <field name="quantity" id="7" type="int64"/>
    <field name="minQuantity" id="8" type="int64"/>
    <field name="quotaWaitMillis" id="9" type="int32"/>
    <field name="priceProtectionBps" id="10" type="int32" sinceVersion="4"/>
    <?may-end-here?>
    <field name="replacedTimestamp" id="11" type="int64" sinceVersion="5" description="If positive, when the order that this one replaces was accepted"/>
    <field name="options" id="20" type="RequestOptions" sinceVersion="6"/>
  </sbe:message>

  <!-- Cancels a posting or an order of any site. -->
  <sbe:message name="CancelCommand" id="5">
    <field name="accountId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="targetRequestId" id="4" type="int64"/>
  </sbe:message>

  <!--
    Cancels all that the account has or, with a targetRequestId, one request that the session sent before that mass cancel. The
    maximum int64 as requestId means all that this site knows. Rules versions 1 to 3 read only the first three fields.
  -->
  <sbe:message name="MassCancelCommand" id="6">
    <field name="accountId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int32"/>
    <?may-end-here?>
    <field name="targetRequestId" id="4" type="int64" sinceVersion="4"/>
    <field name="atAllSites" id="5" type="uint8" sinceVersion="4" description="1 if the target may have been sent to another site. From rules version 6, 2 if the leader has also refused the withdrawal"/>
    <field name="afterReconnection" id="6" type="flag" sinceVersion="4" description="It may repeat a mass cancel of rules version 3"/>
    <field name="ageMillis" id="7" type="int64" sinceVersion="4" description="If positive, the time since a site accepted it. -2 if it is certainly no resend. Rules version 6 reads only which of these it is"/>
    <field name="senderId" id="8" type="int64" sinceVersion="6" description="If positive, it supersedes the lower mass cancels of this sender and scope"/>
    <field name="generated" id="9" type="flag" sinceVersion="6" description="The sender generated requestId, so another sender's copy is another mass cancel"/>
  </sbe:message>

  <!-- Consecutive events of one origin log. -->
  <sbe:message name="ImportCommand" id="7">
    <field name="origin" id="1" type="uint8"/>
    <field name="sourceSite" id="2" type="uint8" description="The site that sent or relayed the events"/>
    <field name="sourceIncarnation" id="3" type="int32"/>
    <field name="firstIndex" id="4" type="int64"/>
    <field name="previousHash" id="5" type="int64" description="The running hash at firstIndex - 1"/>
    <field name="lastHash" id="6" type="int64" description="The running hash after the last event"/>
    <data name="events" id="7" type="eventBytes"/>
  </sbe:message>

  <!-- One chunk of a SiteSnapshot. The last indexes are those of the three origin logs in it. -->
  <sbe:message name="SiteSnapshotCommand" id="80" sinceVersion="6">
    <field name="totalBytes" id="1" type="int32"/>
    <field name="byteOffset" id="2" type="int32"/>
    <field name="lastIndexA" id="3" type="int64"/>
    <field name="lastIndexB" id="4" type="int64"/>
    <field name="lastIndexC" id="5" type="int64"/>
    <data name="bytes" id="6" type="eventBytes"/>
  </sbe:message>

  <!-- Halts or resumes one instrument, or the venue if instrumentId is -1. -->
  <sbe:message name="HaltCommand" id="8">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="halted" id="3" type="flag"/>
  </sbe:message>

  <!-- While it is active, a halt of the venue admits postings. -->
  <sbe:message name="PreOpenCommand" id="41" sinceVersion="6">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="active" id="2" type="flag"/>
  </sbe:message>

  <!-- Sets the firms of consecutive accounts. An order of an account whose id is not below the highest accountCount is refused. -->
  <sbe:message name="AccountFirmsCommand" id="90" sinceVersion="6">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="accountCount" id="2" type="int32"/>
    <field name="firstAccountId" id="3" type="int32"/>
    <data name="firmIds" id="4" type="eventBytes" description="An int32 for each account"/>
  </sbe:message>

  <!-- Replaces the set of client firms that may trade the postings of a dealer firm. -->
  <sbe:message name="DealerRuleCommand" id="91" sinceVersion="6">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="dealerFirmId" id="2" type="int32"/>
    <field name="blocksByDefault" id="3" type="flag"/>
    <data name="exceptionFirmIds" id="4" type="eventBytes" description="A bit for each firm id, the lowest first"/>
  </sbe:message>

  <!-- Sets the value that a dealer's postings may trade within an interval; 0 ends its quote protection. -->
  <sbe:message name="QuoteProtectionCommand" id="92" sinceVersion="6">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="maxValue" id="2" type="int64"/>
    <field name="accountId" id="3" type="int32"/>
    <field name="intervalMillis" id="4" type="int32"/>
  </sbe:message>

  <!-- Withdraws a dealer's postings, unless the shard has applied this trigger of its site or a later one. -->
  <sbe:message name="ProtectionTriggerCommand" id="93" sinceVersion="6">
    <field name="accountId" id="1" type="int32"/>
    <field name="triggerCount" id="2" type="int32"/>
    <field name="reported" id="3" type="flag" description="1 in the one shard that tells the dealer"/>
  </sbe:message>

  <!-- States how many closes the operator has ordered, and how many of them cancel all postings. Needs rules version 4. -->
  <sbe:message name="CloseCommand" id="25" sinceVersion="4">
    <field name="closeCount" id="1" type="int32"/>
    <field name="postingCloseCount" id="2" type="int32"/>
  </sbe:message>

  <!-- Disables an account and cancels all that it has, or enables it. -->
  <sbe:message name="DisableAccountCommand" id="9">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="disabled" id="3" type="flag"/>
  </sbe:message>

  <!-- Selects the quota policy and the parking policy. -->
  <sbe:message name="PolicyCommand" id="10">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="policy" id="2" type="PolicyKind"/>
    <field name="disabledFeatures" id="3" type="int32" description="A bit set that the policy defines, for ablation"/>
    <field name="parkPercent" id="4" type="int32" description="The part of idle quota to park; 0 turns the reserve off"/>
    <field name="parkIdleMillis" id="5" type="int32"/>
  </sbe:message>

  <!-- Follows the control commands of one version. Commands of older versions are then ignored. -->
  <sbe:message name="ControlVersionCommand" id="11">
    <field name="controlVersion" id="1" type="int64"/>
  </sbe:message>

  <!-- Precedes the commands of a control version. The shard matches nothing until that version's ControlVersionCommand. -->
  <sbe:message name="BeginControlVersionCommand" id="35" sinceVersion="7">
    <field name="controlVersion" id="1" type="int64"/>
  </sbe:message>

  <!-- Stores an account's cancel-on-disconnect timeout for the leader, which runs the timer; 0 clears it. -->
  <sbe:message name="DisconnectTimeoutCommand" id="12">
    <field name="accountId" id="1" type="int32"/>
    <field name="timeoutMillis" id="2" type="int32"/>
  </sbe:message>

  <!-- Stops fills of the target of a cancel that another site has committed and this one has not imported. -->
  <sbe:message name="EarlyCancelCommand" id="13">
    <field name="accountId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="targetRequestId" id="4" type="int64"/>
  </sbe:message>

  <!-- Reports a change of a peer's reachability or round trip. The engine extrapolates the silence. -->
  <sbe:message name="SiteContactCommand" id="14">
    <field name="site" id="1" type="uint8"/>
    <field name="reachable" id="2" type="flag"/>
    <field name="roundTripNanos" id="3" type="int64" description="0 keeps the last value"/>
    <field name="silenceNanos" id="4" type="int64"/>
  </sbe:message>

  <!-- Sets an instrument's quantity rules, and cancels its postings and orders if it is delisted. Ignored before rules version 4. -->
  <sbe:message name="InstrumentCommand" id="31">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="lotSize" id="3" type="int32"/>
    <field name="delisted" id="4" type="flag"/>
    <?may-end-here?>
    <field name="minFillQuantity" id="5" type="int32" description="Absent from the commands of release 0.6.0"/>
  </sbe:message>

  <!-- Logs a FRONTIER_MARKER event. Ignored before rules version 4. -->
  <sbe:message name="AdvanceFrontierCommand" id="30"/>

  <!-- Votes to reclaim the reserve of a site that neither peer hears. -->
  <sbe:message name="FenceVoteCommand" id="15">
    <field name="site" id="1" type="uint8"/>
  </sbe:message>

  <!-- The operator's order to retire an incarnation, which may be this one. -->
  <sbe:message name="RetireSiteCommand" id="16">
    <field name="site" id="1" type="uint8"/>
    <field name="incarnation" id="2" type="int32"/>
  </sbe:message>

  <!-- The operator's order to admit the given new incarnation. An empty engine of that site adopts it. -->
  <sbe:message name="JoinSiteCommand" id="17">
    <field name="site" id="1" type="uint8"/>
    <field name="incarnation" id="2" type="int32"/>
  </sbe:message>

  <!-- Completes the join of a site in place of the lost third site, of whose log that site holds no more than this one. -->
  <sbe:message name="ProxyJoinVoteCommand" id="18">
    <field name="site" id="1" type="uint8"/>
  </sbe:message>

  <!-- Another site has committed this site's log through index. It causes no event, so release 0.3.0 may skip it. -->
  <sbe:message name="ConfirmationCommand" id="19">
    <field name="index" id="1" type="int64"/>
  </sbe:message>

  <!-- Applies a mass cancel that another site has logged and this one has not imported. -->
  <sbe:message name="EarlyMassCancelCommand" id="32" sinceVersion="5">
    <field name="accountId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="acceptanceTimestamp" id="4" type="int64" description="The minimum int64 for a MASS_CANCEL_APPLIED event. For an unsolicited one, the last timestamp that it covers in this site's log"/>
    <field name="followsTombstone" id="5" type="flag" description="Under rules version 5, the known targets end and no copy is logged"/>
    <?may-end-here?>
    <field name="senderId" id="6" type="int64" sinceVersion="6"/>
  </sbe:message>

  <!-- Withdraws what was accepted before the operator gave a close or a disable that has no id. Needs rules version 5. -->
  <sbe:message name="OperatorWatermarkCommand" id="33" sinceVersion="5">
    <field name="controlVersion" id="1" type="int64" description="The first version that includes the change"/>
    <field name="wallNanos" id="2" type="int64"/>
    <field name="accountId" id="3" type="int32" description="2147483647 for a close"/>
    <field name="cancelPostings" id="4" type="flag"/>
    <field name="operatorSite" id="5" type="uint8" description="The site that committed the change"/>
    <field name="sequence" id="6" type="int32" description="The change's position in the log of operatorSite"/>
  </sbe:message>

  <!-- A close or a disable that has an id. It takes effect when it is applied. -->
  <sbe:message name="OperatorWithdrawalCommand" id="34" sinceVersion="6">
    <field name="controlVersion" id="1" type="int64" description="The first version that includes the change"/>
    <field name="withdrawalId" id="2" type="int64" description="Negative"/>
    <field name="accountId" id="3" type="int32" description="2147483647 for a close"/>
    <field name="cancelPostings" id="4" type="flag"/>
  </sbe:message>

  <!-- An operator's bust of a fill. It does nothing if the shard has a bust of that fill. -->
  <sbe:message name="BustCommand" id="50" sinceVersion="6">
    <data name="event" id="1" type="eventBytes" description="The FILL_BUSTED event, which the leader built from the fill, with any timestamp"/>
  </sbe:message>

  <!-- An operator's cancel of one posting or order. It does nothing unless the target is open and uncancelled. -->
  <sbe:message name="OperatorCancelCommand" id="40" sinceVersion="6">
    <field name="operatorId" id="1" type="int32"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="instrumentId" id="3" type="int32"/>
    <field name="targetRequestId" id="4" type="int64"/>
  </sbe:message>

  <!-- Sets how an instrument's values are computed, and the highest value to which an amend may raise a posting. -->
  <sbe:message name="ValueRulesCommand" id="70" sinceVersion="6">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="maxOrderValue" id="3" type="int64"/>
    <field name="priceType" id="4" type="uint8" description="The value of the protocol's PriceType"/>
  </sbe:message>

  <!-- Sets the band against which a home checks an increase that keeps the price. A referencePrice of 0 removes it. -->
  <sbe:message name="PriceBandCommand" id="75" sinceVersion="7">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int32"/>
    <field name="referencePrice" id="3" type="int64"/>
    <field name="maxDeviation" id="4" type="int64"/>
  </sbe:message>

  <!-- Sets a firm's daily value limit. See DailyLimit.java. -->
  <sbe:message name="DailyLimitCommand" id="71" sinceVersion="6">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="firmId" id="2" type="int32"/>
    <field name="maxValue" id="3" type="int64"/>
    <field name="reductionTotal" id="4" type="int64"/>
    <field name="active" id="5" type="flag"/>
    <field name="shardId" id="6" type="uint8" description="The shard that applies it"/>
    <field name="shardCount" id="7" type="uint8"/>
    <?may-end-here?>
    <field name="activationCount" id="8" type="int32" sinceVersion="7"/>
  </sbe:message>

  <!-- Sets the time zone in which the days of the daily value limits begin. -->
  <sbe:message name="TimeZoneCommand" id="72" sinceVersion="6">
    <field name="controlVersion" id="1" type="int64"/>
    <field name="utcOffsetSeconds" id="2" type="int32"/>
    <?may-end-here?>
    <field name="zoneChangeCount" id="3" type="int32" sinceVersion="7" description="Daylight saving time does not raise it"/>
  </sbe:message>

  <!-- Starts a firm's day, or repeats a request for its allowance that no order awaits. -->
  <sbe:message name="AllowanceRefreshCommand" id="73" sinceVersion="6">
    <field name="firmId" id="1" type="int32"/>
  </sbe:message>

  <!-- Charges a firm the value of the day's fills that earlier rules did not count, which the leader has read from the history. -->
  <sbe:message name="RecountCommand" id="76" sinceVersion="7">
    <field name="firmId" id="1" type="int32"/>
    <field name="day" id="2" type="int32"/>
    <field name="uncountedValue" id="3" type="int64"/>
  </sbe:message>

  <!-- Another shard's message about a firm's allowance, as that shard's engine wrote it. See Allowances.java for the terms. -->
  <sbe:message name="AllowanceCommand" id="74" sinceVersion="6">
    <field name="firmId" id="1" type="int32"/>
    <field name="day" id="2" type="int32"/>
    <field name="senderSite" id="3" type="uint8"/>
    <field name="senderShardId" id="4" type="uint8"/>
    <field name="senderIncarnation" id="5" type="int32"/>
    <field name="recipientIncarnation" id="6" type="int32"/>
    <field name="isRequest" id="7" type="flag" description="A pool's request to a shard of its site recalls that shard's allowance"/>
    <field name="sentTotal" id="8" type="int64" description="All that the sender has given the recipient on that day"/>
    <field name="receivedTotal" id="9" type="int64" description="All that it has received from the recipient"/>
    <field name="used" id="10" type="int64"/>
    <field name="available" id="11" type="int64" description="Negative for a debt"/>
    <field name="shortfall" id="12" type="int64" description="What a waiting order lacks"/>
    <field name="waitingValue" id="13" type="int64" description="What all waiting orders could use"/>
    <field name="reductionTotal" id="14" type="int64"/>
    <field name="settledTotal" id="15" type="int64"/>
    <field name="coveredTotal" id="16" type="int64"/>
    <field name="recipientSettledTotal" id="17" type="int64" description="Tells a replacement what its predecessor had settled"/>
    <?may-end-here?>
    <field name="isCounting" id="30" type="flag" sinceVersion="7" description="The sender does not know yet what all shards have used"/>
    <field name="activationCount" id="31" type="int32" sinceVersion="7"/>
  </sbe:message>
</sbe:messageSchema>
