# A node whose log was deleted stayed ready

**Found by** a model, in a test of release 0.4.0.

**Symptom.** After `wal/` was deleted, a running node stayed ready and went on acknowledging entries.

**Cause.** Writes to an open file succeed after it is unlinked, but no restart would find them.

**Fix.** `LogFileMonitor` checks twice a second that the log's files exist, and otherwise stops the node with an error that names the
file. The next start records the loss and recovers from the peers.

**Test.** `StorageFaultScenarioTest.nodeStopsWhenItsLogIsDeleted`.

**Cost.** Such a node now exits.
