# A killed leader's last message postponed the election

`FailoverStallTest` found it, after an unrelated change had shifted its random choices: a kill stalled one shard for 266 ms, against a bound of 20.

**Cause.** The reset of a connection can overtake the leader's last message, here by 92 µs. That message made the follower trust the leader again, so it refused
the other's pre-vote until its own election timeout. `Peer` already allowed for this order when it judged whether a node had crashed; the election timer did not.

**Fix.** For one heartbeat interval after a reset, the leader's entries are still stored and acknowledged, but the election stays scheduled.

It is not known whether this explains the stalls of 207 to 365 ms that some kills of real nodes have had.

**Test.** `ElectionTest.messageOfTheLeaderThatFollowsItsResetDoesNotPostponeTheElection`.
