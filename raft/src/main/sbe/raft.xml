<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.mulberry.raft.codec" id="3" version="2"
                   byteOrder="littleEndian" description="Messages and write-ahead log records of a Raft group">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="Bytes">
      <type name="length" primitiveType="uint32" maxValue="1048576"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <set name="AppendFlags" encodingType="uint8">
      <choice name="atLogStart" description="The leader retains no entry at or before previousIndex">0</choice>
      <choice name="noRollback" description="Valid only if followerRecoveryEpoch is the receiver's">1</choice>
      <choice name="witnessed" description="The receiver is the leader's witness, and should make the leader its own">2</choice>
      <choice name="majorityWaits" description="The group commits nothing until the receiver has caught up">3</choice>
    </set>
    <set name="AcknowledgementFlags" encodingType="uint8">
      <choice name="caughtUp" description="The sender has recovered and has little left to apply">0</choice>
      <choice name="preferNotToLead">1</choice>
      <choice name="diskSpaceLow">2</choice>
      <choice name="diskSpaceCritical">3</choice>
      <choice name="degraded" description="The sender should lead only if the alternative prefers not to">4</choice>
      <choice name="warmingUp" description="The sender should lead only if no majority of the voters is warm">5</choice>
    </set>
    <set name="VoteFlags" encodingType="uint8">
      <choice name="preVote" description="Asks whether a vote in term + 1 would be granted">0</choice>
      <choice name="granted">1</choice>
    </set>
    <set name="RecoveryFlags" encodingType="uint8">
      <choice name="recovered">0</choice>
      <choice name="logLost">1</choice>
      <choice name="rollbackPossible" description="In a request: an operator accepted the loss of a log">2</choice>
      <choice name="attested" description="In a request: an operator attested the sender's disk">3</choice>
      <choice name="witnessed" description="In a response: witnessedIndex and witnessedTerm are valid">4</choice>
      <choice name="verified" description="In a response: the sender's disk is known to be no old copy">5</choice>
      <choice name="blocked" description="In a request to a voter: the sender waits for an operator">6</choice>
      <choice name="bootstrapped" description="In a response: the sender's disk is a new bootstrap. In a request: the group is new too">7</choice>
    </set>
  </types>

  <!-- A response repeats the nonce of its request. RestartFence describes nonce and recoveryEpoch. -->
  <sbe:message name="Append" id="1" description="From the leader. Without entries it is a heartbeat or a probe">
    <field name="term" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="previousIndex" id="3" type="int64"/>
    <field name="previousTerm" id="4" type="int64"/>
    <field name="commitIndex" id="5" type="int64"/>
    <field name="followerRecoveryEpoch" id="6" type="int64"/>
    <field name="flags" id="7" type="AppendFlags"/>
    <data name="entries" id="8" type="Bytes" description="In the format of EntryCursor"/>
  </sbe:message>
  <sbe:message name="Acknowledgement" id="2" description="The log matches the leader's through receivedIndex">
    <field name="term" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="recoveryEpoch" id="3" type="int64"/>
    <field name="receivedIndex" id="4" type="int64"/>
    <field name="durableIndex" id="5" type="int64"/>
    <field name="flags" id="6" type="AcknowledgementFlags"/>
  </sbe:message>
  <sbe:message name="Rejection" id="3" description="The hint is the sender's last entry that could match">
    <field name="term" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="recoveryEpoch" id="3" type="int64"/>
    <field name="previousIndex" id="4" type="int64"/>
    <field name="hintIndex" id="5" type="int64"/>
    <field name="hintTerm" id="6" type="int64"/>
  </sbe:message>
  <sbe:message name="VoteRequest" id="4">
    <field name="term" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="lastIndex" id="3" type="int64"/>
    <field name="lastTerm" id="4" type="int64"/>
    <field name="flags" id="5" type="VoteFlags"/>
  </sbe:message>
  <sbe:message name="VoteResponse" id="5">
    <field name="term" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="recoveryEpoch" id="3" type="int64"/>
    <field name="flags" id="4" type="VoteFlags"/>
  </sbe:message>
  <sbe:message name="TimeoutNow" id="6" description="From a leader to the target of its transfer">
    <field name="term" id="1" type="int64"/>
    <field name="lastIndex" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="RecoveryRequest" id="7">
    <field name="nonce" id="1" type="int64"/>
    <field name="flags" id="2" type="RecoveryFlags"/>
    <field name="incarnation" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="RecoveryResponse" id="8">
    <field name="term" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="incarnation" id="3" type="int64"/>
    <field name="flags" id="4" type="RecoveryFlags"/>
    <field name="witnessedIndex" id="6" type="int64"/>
    <field name="witnessedTerm" id="7" type="int64"/>
    <field name="witnessId" id="8" type="int32" sinceVersion="2" description="The sender's own witness, or -1"/>
    <data name="durablePrefix" id="5" type="Bytes" description="A Metadata message"/>
  </sbe:message>
  <sbe:message name="Registration" id="10"
               description="The sender joins no quorum without the receiver. Valid if either token is the receiver's">
    <field name="term" id="1" type="int64"/>
    <field name="incarnation" id="2" type="int64"/>
    <field name="witnessNonce" id="3" type="int64"/>
    <field name="witnessRecoveryEpoch" id="4" type="int64"/>
    <field name="shutDown" id="6" type="uint8" sinceVersion="2" description="1 if the sender's incarnation has ended"/>
    <data name="durablePrefix" id="5" type="Bytes" description="A Metadata message"/>
  </sbe:message>
  <sbe:message name="Metadata" id="9"
               description="A log prefix. Sent alone, it is a committed prefix whose members exclude the receiver">
    <field name="index" id="1" type="int64"/>
    <field name="term" id="2" type="int64"/>
    <field name="voterCount" id="3" type="uint8"/>
    <data name="nodeIds" id="4" type="Bytes" description="An int32 for each voter, then for each learner"/>
  </sbe:message>

  <sbe:message name="HardStateRecord" id="20">
    <field name="term" id="1" type="int64"/>
    <field name="votedFor" id="2" type="int32"/>
    <data name="removal" id="3" type="Bytes" description="The Metadata that last removed this replica, if any"/>
  </sbe:message>
  <sbe:message name="EntriesRecord" id="21" description="Replayed by the rule by which a follower takes an Append">
    <field name="previousIndex" id="1" type="int64"/>
    <field name="previousTerm" id="2" type="int64"/>
    <field name="commitIndex" id="3" type="int64"/>
    <data name="entries" id="4" type="Bytes"/>
  </sbe:message>
  <sbe:message name="LossRecord" id="22" sinceVersion="2" description="Whether the log was empty or damaged, and has not recovered since">
    <field name="lost" id="1" type="uint8"/>
  </sbe:message>
  <sbe:message name="Shutdown" id="11" sinceVersion="2" description="The sender's last message before its process exits"/>
</sbe:messageSchema>
