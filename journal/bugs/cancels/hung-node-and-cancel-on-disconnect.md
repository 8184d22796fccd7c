# A hung node triggered cancel-on-disconnect for connected dealers

**Found by.** An independent tester (a model).

**Symptom.** With a delay of 1 s, pausing one node of three cancelled the postings of 9 of 30 FIX dealers who stayed logged on.

**Cause.** The leaders drop a silent node after 2 s. An idle session probed its node only every 5 s.

**Fix.** A session with cancel-on-disconnect probes at least every second. It still logs on with its configured interval, so the node
tolerates the same pause of the client.

**Test.** `FailoverTest.idleSessionWithCancelOnDisconnectLeavesAHungNodeBeforeTheLeadersDropIt`.

**Cost.** One heartbeat a second for each such idle session.
