# `node bootstrap` accepted added nodes

**Found.** An independent tester (a model) added three nodes to `deployment/cluster.toml`, ran `init` on that file, and
bootstrapped them. A shard had two groups, a fill vanished, and `status` showed no problem.

**Cause.** `init` found added nodes by comparing its input with the output directory's file, here the same file. The check for a
changed shard or replica count had the same mistake.

**Fix.** `init` also compares with each node's copy, and counts a node without credentials as added. The control leader reports a
shard with two groups.

**Tests.** `EditedDeploymentTest` and `MembershipRepairTest`.

**Cost.** Nothing.
