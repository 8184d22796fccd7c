# A retention period did not free a full disk

**Found by.** An independent tester (a model). All disks of a site were nearly full, and the operator set a retention period by a rolling restart, as the runbook says.
`drain` of the leader and every `undrain` timed out, nothing was archived, and the site stayed closed.

| Cause | Fix |
|---|---|
| Retention runs after a checkpoint, which needs half a log of new entries. A full site takes no orders. `undrain` waits until the node has space | While the disk is nearly full and a period is set, each shard takes a checkpoint once it has recovered, and then every 30 s |
| To Raft, a full disk and a drain were the same flag, so a drained leader had no successor | Raft ranks disk space separately. A leader that is unfit for another reason hands over to a full follower, if the group is short of space under itself too |
| With more nodes than replicas, `undrain` of a freed node awaited balancing moves that the other full disks block | Only a node without replicas awaits those |

`undrain` still fails for a node whose own disk stays full, because that node cannot lead its share.

**A wrong guess.** The first scenario passed without the fix: with the simulator's small log, the restart itself made a checkpoint due.

**A regression of the fix.** Another independent tester (a model) left 512 KiB free on each volume. The new snapshot did not fit, so every node
exited within 30 s and at each start, although it could still log cancels. That snapshot now needs 128 MiB, an eighth of the reserve.

**Tests.** `FullDiskRestartScenarioTest`, `MembershipRepairTest.onlyANewNodeAwaitsMovesThatAFullDiskBlocks`.

**Cost.** One snapshot per shard every 30 s on a nearly full disk, if a period is set.
