# Nodes report ready although no replica of a shard can read its snapshot

**Found by** an independent tester (a model).

**Symptom.** All replicas of a shard met a read error in their snapshots at a start, and readiness was still reported.

**Cause.** By reading: readiness considers only the groups that a node is a member of. The snapshot holds the members, and no peer can name them either.

**Fix.** A replica with an unreadable snapshot counts as a member until it has recovered from its peers or has been removed.

That was rejected at first, because a node that left the group while it was down hears from nobody, and stays unready until a start at which it
can read the file. But that needs a lasting read error, which is a reason to replace the disk. Asking all nodes for the members would have
meant a second kind of recovery survey.

**Test.** `SnapshotReadErrorScenarioTest.nodesAreNotReadyWhileNoReplicaCanReadItsSnapshot`.
