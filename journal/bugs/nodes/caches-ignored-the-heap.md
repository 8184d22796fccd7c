# Ordinary orders exhausted a small heap

**Found by** an independent tester (a model).

**Symptom.** With 64 shards and the 384 MiB that `cluster start` chooses on a small host, every node ended with `OutOfMemoryError` after about 1.85 million orders.

**Cause.** Two caches had a fixed size: 8 history blocks of 128 KiB for each of 192 logs, and 2 MiB of entries for each of 64 groups.

**Fix.** [`HeapBudget`](../../decisions/heap-budget.md) sizes both from the heap and the number of shards. The same mistake was in three more places: history blocks that wait for the disk,
the gateways' limits, which assumed 256 MiB for each loop, and unanswered requests, which counted 200 bytes whatever their texts.
A second tester (a model) then filled 249 of 252 MiB at a heal with 16 loops of each kind. Each loop needs 8 MiB, for one session's pages or for unwritten log records, so the heap now bounds their number.

**Cost.** A cluster file with less than 64 MiB for each of its `gateway_loops` or `shard_loops` is refused. Nothing changes with the default heap, where the sizes are as before. Below about 2 GiB, a follower that lags at a change of leader needs a snapshot sooner, and readers reach the disk sooner.

**Test.** `HeapBudgetTest`, `LogMemoryScenarioTest.cachesOfManyShardsShareTheHeap`, `OriginLogTest.unwrittenBlocksBeyondTheTailAreABacklogWhileItMayNotGrow`, and two in `MemoryLimitTest`.
