# A restart adopted an edited `replica_count`

**Found.** An independent tester (a model) restarted a site of five replicas with `replica_count = 3`. Every group shrank, and
stayed so when the file was restored.

**Cause.** Only a running node compared the value, and placement never added a voter without removing one.

**Fix.** The data directory records the count, and a node exits with 78 on another. A directory of an earlier release is checked
against its largest group. Nodes of a site compare the count in their hello, which covers an empty disk. Placement reports and
grows groups that are too small.

**Rejected.** Refusing groups that are smaller than the file says would have kept a site that had already shrunk from upgrading.

**Tests.** `ReplicaCountFileTest`, `DuplicateProcessTest` and `MembershipRepairTest`.

**Cost.** The file `replica-count`.
