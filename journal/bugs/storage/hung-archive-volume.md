# A hung archive stopped orders and cancels

**Found by** an independent tester (a model).

**Symptom.** Three nodes shared an archive volume, which hung. After about 100,000 more orders the site answered neither orders nor
cancels, while `status` said "No problems".

**Cause.** Segments were moved on the queue that also writes history blocks. With 64 unwritten blocks, a replica takes no more entries.

**Fix.** Each shard loop has a thread for archive accesses, for which nothing else waits. `StorageMonitor` reports an archive that fails, or
that finishes no access for 10 s, in the log, `status` and `mulberry_storage_fault`. The node stays ready, because it still trades.

**Test.** `StorageFaultScenarioTest.siteTradesWhileItsArchiveHangs`.

**Cost.** Two mostly idle threads for each shard loop.
