# A node with a hung disk stayed ready

**Found by** an independent tester (a model).

**Symptom.** A follower's disk hung. The node stayed ready and `status` said "No problems", so stopping a second node stopped all trading.

**Cause.** A replica counted as caught up if it had applied what it had committed, and its commit index stops with its disk.

**Fix.** `StorageMonitor` reports a stalled disk once the log has completed no write for 4 s, or the log or the history has taken no entry for
3 s. The node's replicas then do not count as caught up, and readiness, `status`, the log and `mulberry_storage_fault` name the disk.
They name gaps in the history too.

**Test.** `StorageFaultScenarioTest.nodeWithAHungDiskIsNotReadyAndIsNamed`.

**Cost.** None. A node with nothing to write notices the hang only at its next write.
