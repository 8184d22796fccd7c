# A follower's hung disk exhausted its leader's heap

**Found by** an independent tester (a model).

**Symptom.** With a heap of 512 MiB, a healthy node ended with `OutOfMemoryError` 70 s after another node's disk had hung. A long rebuild
of a replaced disk did the same.

**Cause.** Such a follower still answers heartbeats, so each leader kept up to 128 MiB of entries for it. A node leads dozens of groups.

**Fix.** `LogMemoryBudget` limits what all groups keep beyond their 2 MiB to an eighth of the heap. It shortens all logs by one factor.

**Rejected.** An equal limit for each group: the hot shard would keep too little to outlast its snapshot's transfer. Keeping nothing for a
follower that makes no progress: one that fetches a snapshot looks the same.

**Test.** `LogMemoryScenarioTest.leaderKeepsAFractionOfItsHeapForAFollowerWithAHungDisk`.

**Cost.** A follower that lags far needs a snapshot sooner.
