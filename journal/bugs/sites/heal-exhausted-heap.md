# A heal exhausted the heap if the backlog's orders had long texts

**Found by** an independent tester (a model).

**Symptom.** With 32 shards and 512 MiB, the returning site ended with `OutOfMemoryError` within 8 s. With the defaults its heap was nearly full.

**Cause.** The receive window counted events, at least 16,384 for each log, and assumed 64 bytes each. An order with three texts has 13 times that. Each queue could reach 16 MiB, and nothing bounded their sum.

**Fix.** Each queue has a guaranteed part of the [heap's budget](../../decisions/heap-budget.md), and borrows more from a pool of the node. The window follows from that and from the mean size of recent events.
After a dropped batch it closes until the queue has drained. The events that are proposed and unapplied, and the batches that wait for a control change, are bounded from the same guarantee.

**Wrong guess.** The first version withdrew a window only if it was over twice what fitted. A window between the two sizes had its end dropped and requested again for as long as imports paused: 18 MB
in 7 s in the test, against 12 MB in the first half second and then nothing.

**Cost.** No message changed: a sender has always obeyed the latest limit, also a lower one. If events grow during a partition, part of the first window is sent twice.

**Test.** `ImportMemoryTest`.
