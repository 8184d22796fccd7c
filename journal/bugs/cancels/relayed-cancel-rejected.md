# A relayed cancel was reported as rejected

Found by an independent tester (a model). Another site accepted the copy of a cancel. The session then closed, and reported that the cancel had changed nothing.

**Cause.** The original had never been sent, and nothing recorded its copy.

**Fix.** `CancelRelay` marks the original as uncertain when it hands a copy to its session.

**Test.** `ResendTest.aRelayedCancelIsUnknownWhenItsSessionCloses`.

**Cost.** None.
