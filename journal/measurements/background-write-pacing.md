# Pacing background writes

**Problem.** On one host, nine nodes write their logs and about 400,000 history events a second each to one disk. A commit waits behind whatever the disk is doing, and buffered writes reach it in bursts: at each `fsync`, and when the kernel's 30 s timer expires.

**Method.** `SharedDiskBenchmark` (storage tests): nine closed-loop writers of 12 KiB batches beside nine history writers, 30% of the events on one shard, one shard synced every 250 ms, 17 s per run, variants alternated. The VM was shared with compilers, so only neighbouring runs are comparable. Figures are the commit's latency in ms.

| History writes | p50 | p99 | Maximum |
|---|---|---|---|
| Page cache only | 0.72, 0.73, 0.62 | 3.39, 3.23, 2.87 | 68, 70, 80 |
| `sync_file_range` after every block | 0.82, 0.93, 0.86 | 3.70, 3.74, 3.55 | 17, 18, 13 |

| History writes, second series | p50 | p99 | Maximum |
|---|---|---|---|
| After every block | 0.69, 0.58, 1.32 | 2.77, 1.33, 5.30 | 11, 10, 19 |
| After every 128 KiB of a file | 0.57, 0.54, 1.35 | 1.75, 1.57, 5.95 | 15, 10, 36 |

**Wrong guess.** I expected pacing to improve p99. It does not: it costs 0.1 to 0.2 ms at p50 and 0.3 to 0.7 ms at p99, partly because the unpaced runs end with data still unwritten. What it removes is the 70 ms stall of every node at once when the hot shard's segments are synced. A closed loop counts that stall as nine slow commits, but under open-loop load it delays every order that arrives meanwhile. A first series of 8 s runs with even traffic showed no such stall and no gain at all.

Writing every 128 KiB was within the noise of writing every block. The call later showed as 15% of the history thread's CPU time, so it is now made after every 64 KiB, which is every second block.

**Not tried.** `fdatasync` after each block would add about 2,200 cache flushes a second. `O_DIRECT` for history would pad each block to 4 KiB and send catch-up reads of recent blocks to the disk.

**Replacing a snapshot.** At 700,000 orders/s on one site, 1.7% of commits took over 2 ms. A C program with three logs at 85 MB/s, history, and thirty 4 MiB snapshots a second found the cause in the rename: it frees the old file's blocks, and this disk is mounted with `discard`. The share of time spent in commits over 2 ms, in two runs of 2 s:

| Snapshots | Share |
|---|---|
| None | 0.2%, 1.0% |
| A new file renamed over the old | 4.5%, 6.1% |
| Overwritten in place | 0.4%, 0.1% |
| Overwritten at a slower pace | 0.2%, 0.3% |

The two files of a group are now exchanged with `renameat2`, at the price of twice the disk space for snapshots.
