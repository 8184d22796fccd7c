# A failover at a lagging site lost a cancel that was sent ahead

**Found by** an independent tester (a model). The target filled 2 s after its cancel was accepted.

**Cause.** `CancelForwarder` sent the cancel to the old leader, and again only at its next scan, up to 5 s later.

**Fix.** A new session of the receiver starts a new scan.

**Test.** `EarlyCancelTest.cancelThatWasSentToAFailedLeaderIsSentToItsSuccessorAtOnce`.

**Cost.** Nothing.
