# Caches and queues are parts of the heap

**Problem.** Sizes that are fixed for each shard or log add up to gigabytes with 64 shards, whatever `heap_mib` is. [Steady orders](../bugs/nodes/caches-ignored-the-heap.md) and
[a heal](../bugs/sites/heal-exhausted-heap.md) ended nodes with `OutOfMemoryError`.

| Memory | Part of the heap | With 64 shards and 2,560 MiB | With 256 MiB |
|---|---|---|---|
| Recent history | 1/10 | 8 blocks of 128 KiB for each log | 4 of 27 KiB |
| History that waits for the disk | 1/16, checked every 50 ms | 160 MiB | 16 MiB |
| Applied entries of every replica | 1/16 | 2 MiB for each group | 256 KiB |
| Entries for followers that lag | 1/8 | 320 MiB | 32 MiB |
| Import queues, guaranteed | 1/16 | 1.25 MiB for each log | 128 KiB |
| Import queues, borrowed | 1/16 | 160 MiB | 16 MiB |
| Unwritten log records | At most 1/8 | 8 MiB for each shard loop | The same, for at most 4 loops |
| Clients | 5/16 | 800 MiB | 80 MiB |

Unapplied imports, pooled batches and batches that wait for a control change each take at most half of a queue's guarantee. The parts are limits, and no known load reaches them all at once.

| Option | Result |
|---|---|
| Refuse a heap that the fixed sizes exceed | The import queues alone could take 2 GiB, so `cluster start` would not run on a laptop |
| An equal, fixed share for each import queue | Simplest. But 2.5 MiB would cap a hot log at about 40,000 events per round trip, a sixth of its window |
| One pool without guarantees | A log whose events depend on another could take the memory that the other needs, and both would stop |
| **A guarantee for each log, and a pool above it** | Chosen. A queue within its guarantee touches no shared counter, so the order path is unchanged |

Only the last option was built; the others' numbers are arithmetic.

With 256 MiB, three nodes took 4.7 million orders over 64 shards. With 512 MiB, the heal with long texts left about 230 MiB live. With 384 MiB and two cores, three nodes ran `bench` at 40,000 orders/s for 60 s,
but its final check could not log on beside its 9,400 sessions. The order path's latency was not compared, because the host was saturated.
