# Log replay exhausted a small heap

**Found by** an independent tester (a model).

**Symptom.** Nodes with `heap_mib` 512 and the default log ran well, but after a kill every start ended with `OutOfMemoryError`.

**Cause.** Replay loaded every entry since the last snapshots into the heap before the loops applied the first one.

**Fix.** Once the replayed records exceed a quarter of the heap, the replaying thread applies and discards each record's committed entries, and
writes their history itself.

**Rejected.** Taking snapshots by the size of the heap: it would not help a log that is already written, or a heap that was made smaller.

**Test.** `LogMemoryScenarioTest.replayKeepsAFractionOfTheHeap`.

**Cost.** Such a start applies on one thread instead of on all shard loops, and answers its peers only afterwards.
