# Every node of a site could be drained or removed

**Found by.** The simulator.

**Symptom.** In seed 109,917 of release 0.5.0, a session could not log on for 20 s and missed a cancel's final report.

**Cause.** We had suspected the client's reconnection. A line of output at each refused logon showed that all five nodes refused it: c2 and
c3 were removed, and c1, c4 and c5 draining. `node drain` asked only whether each group kept a majority of its current voters. Removed nodes
still voted, since they had nowhere to move their replicas, but they admit no clients.

**Fix.** `node drain` also needs as many other running, active nodes as make a majority of a group.

**Test.** `PlacementTest.refusesToDrainTheNodesThatWillReplaceRemovedOnes`.

**Cost.** Such a drain is refused.
