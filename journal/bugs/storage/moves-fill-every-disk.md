# Replica moves filled every disk of a site

**Found by** an independent tester (a model).

**Symptom.** After one `node remove`, the three other nodes copied history until they exited with "No space left on device", and could not start again.

**Cause.** Only orders and [imports](imports-exhaust-disk-reserve.md) respected the reserve. The planner did not know the size of a history, and kept a learner whose disk had filled.

**Fix.** Received bytes count against the measured free space at once. Old history stops at 1.25 GiB, above the reserve, so that a fetch never makes a node refuse orders.
Snapshots and the events that a replica needs for a majority stop at 128 MiB, and a snapshot that does not fit is not downloaded. The planner chooses only a target
that has space for the shard's history, and abandons a move whose target runs out.

**Rejected.** Abandoning the move without the size check: that frees the space, so the same move starts again, without end.

**Cost.** A lost voter is not replaced while no node has the space. `status` says so. The size is estimated as 8 MiB per segment.

**Test.** The last three tests of `HistoryCopyScenarioTest`, and `MembershipRepairTest.replicasMoveOnlyToNodesWithSpaceForTheirHistory`.
