# A halt succeeded while a shard kept filling

**Found by.** An independent tester (a model).

**Symptom.** With one link cut inside a site, `halt` and `accounts disable` exited with 0, and orders filled 30 s later.

**Cause.** A node fetched changes only from its control leader. The command assumed that a minority of nodes fills nothing, but one of them can lead a shard.

**Fix.** A node that hears no control leader for 500 ms gets the head and the changes from a peer that does. If a node stays silent, the other nodes of
its site must show a leader with the change for every shard, or the result names the site in `pending_sites` and the command exits with 1.
A new shard leader proposes its node's changes before any request.

**Test.** `OperatorChangeScenarioTest`. `ControlPlaneTest.aBatchThatReachesARestartedNodeBeforeAnyHeadIsNotPublished` now drops relayed heads too, so that
its node still gets no head.

**Cost.** Two messages in the control schema. With a silent node, a command takes up to 0.5 s longer, and exits with 1 if that node's site runs release 0.5.0.
