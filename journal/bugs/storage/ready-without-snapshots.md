# Nodes report ready although no replica of a shard can read its snapshot

**Found by** an independent tester (a model). It is open, and no fix has been tried.

**Symptom.** All replicas of a shard met a read error in their snapshots at a start, and readiness was still reported.

**Cause.** By reading: readiness considers only the groups that a node is a member of. The snapshot holds the members, and no peer can name them either.

**Rejected on paper.** Counting every replica with an unreadable snapshot as a member. A node that has left the group meanwhile might never become ready.

**Test.** `SnapshotReadErrorScenarioTest.nodesAreNotReadyWhileNoReplicaCanReadItsSnapshot` is expected to fail.
