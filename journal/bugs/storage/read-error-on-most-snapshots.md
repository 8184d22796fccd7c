# A transient read error on most replicas destroyed their snapshots

**Found by.** An independent tester (a model), by reading the code. No release has the fault.

**Symptom.** In the simulator, all replicas of a shard met `EIO` in their snapshots during one start. Each deleted its file, and the shard's state was gone
although the disks were healthy at the next start. With two of three, the shard waited for an operator.

**Cause.** A node recorded the loss and deleted the snapshot before it knew whether any peer could replace it.

**Fix.** An unreadable snapshot stays until the replica has recovered from its peers, and until then it is itself the evidence of the loss. Raft records the loss
before a checkpoint releases an entry. So a restart that can read the file finds the replica whole.

**Failed attempt.** Keeping the file was not enough. A checkpoint is often due just after a start, and it released the entries that follow the snapshot. That replica's
checkpoint now waits until it pins three quarters of the log. It cannot wait longer, because the node's other shards need the space.

**Not changed.** After that checkpoint, or after a read error in the write-ahead log of most replicas, the shard waits for an operator, as for any damaged majority.

**Test.** `SnapshotReadErrorScenarioTest`.

**Cost.** Nothing.
