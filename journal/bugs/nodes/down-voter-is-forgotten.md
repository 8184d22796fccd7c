# Two of three nodes were up, but a restart found no witness

**Found.** An independent tester (a model) showed it after a clean stop of the third node, and intermittently after restarts 2.5 s
apart.

**Causes.** A clean stop closes its sockets 0.7 s after its last message, which passed for a timeout. `PeerLiveness` remembered
one crashed peer, so the second crash erased the first. Followers do not hear each other, so only the leader noticed a crash. In
the last two cases a change of leader restarted the wait of 30 s. A message that arrived just after the reset also erased it.

**Fix.** A replica that shuts down tells every voter. The crashed peers are a set, to which a registration adds. A follower that
leads within 2.2 s of a reset acts on it.

**Test.** `DownVoterTest`.

**Cost.** One Raft message.

**Kept for safety: the witness fails.** R has registered with W, W fails, and D returns. R cannot tell that from a cut. If R and D
committed an entry and R then restarted on an old disk, W would let it recover alone, and the two would lose the entry with one
stale disk. Without registering after 30 s of silence, every restart beside a node without power would wait instead.

**Kept for safety: four voters.** A second tester restarted a node during `node remove` of a lost one, between the promotion and
the removal. Accepting two answers of four ends that wait, but we tried it and it elects a second leader: the other two are a
quorum of the adjacent configuration (`twoAnswersAmongFourVotersDoNotCoverACommitOfTheEarlierThree`). The leader now removes the
lost voter as soon as the promotion commits, instead of 300 ms later (`LostNodeRemovalScenarioTest`).

## A restart during a replacement

A restart within those two commits still waited, because any change of members revoked the registrations.

**Fix.** A registration continues among four voters, where every recovery still reaches the witness, and a promotion beside a voter that is
down waits up to 2.2 s for the other two to register. Three rules keep the promise. A registered replica counts no commit or election
without its witness; ignoring the third voter no longer implies that. It does not remove its witness. And a witness drops the registration
once it follows a third leader, which could remove it unnoticed. The new voter has no witness, and recovers from two voters that are each
other's: only those two can lead, so no adjacent configuration has a quorum without them.

**Test.** `VoterReplacementTest`, `DownVoterTest`, and `RandomFaultTest` with frequent changes of members. The Spin model has fixed members.

**Cost.** One field in a recovery response. A promotion beside a voter that is down can take one more survey.

## The witness stops cleanly

"R cannot tell that from a cut" is false if W says so. A witness keeps registrations in memory, so they end with its process.

**Fix.** The registration that W sends at its shutdown is marked as final. It ends R's own registration. Until W's successor asks, R also
answers D's recovery for both, so D may have restarted on any disk. The plain shutdown message would not do: a delayed one could end a
registration with W's successor, whereas a registration carries a token that the successor's recovery voids.

**What went wrong.** R at first registered again with the stopped W, because D was still down. Spin then found two violations, both from
properties that the code had only implicitly: a replica accepts no registration during its survey, which is now checked, and no collector
knows its epoch before then. The model passes with 1,408,830 states.

**Test.** `WitnessShutdownTest` and `models/witness.pml`.

**Cost.** One field in a registration.

**No fix exists if W crashes.** Suppose that R and D commit without W. They see the same if W is only cut off, since a firewall can reset
and refuse connections too. Let R then restart on a copy of its disk from the moment of the cut, with W reachable and D down. R and W see
the same as if R had crashed at that moment and D had never returned, and there they must continue, or no node could restart beside one
that is down. They would lose the commit, with one old disk. So a group of three can survive only one of the two sequences, and a restart
beside a lost node is the more common. A group of five survives both.
