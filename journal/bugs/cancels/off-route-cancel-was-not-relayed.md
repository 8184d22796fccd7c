# A cancel outside a leader route was not relayed

**Found by** an independent tester (a model), before the release. With its site down, a session cancelled a posting of another route. No answer came
in 15 s, and another site then filled the posting.

**Cause.** Such a cancel uses a second session, which learnt the other sites' addresses only from its own logon.

**Fix.** It starts with the addresses that the first session has.

**Test.** `CancelRelayTest.cancelOutsideTheLeaderRouteIsRelayedWhileItsSiteIsDown`. **Cost.** Nothing.
