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
lost voter as soon as the promotion commits, instead of 300 ms later (`LostNodeRemovalScenarioTest`). A restart within those two
commits still waits. Both cases have a test that is expected to fail.
