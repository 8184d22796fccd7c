# History files

**Problem.** A node stores up to a billion events a day in 192 logs. Shipping reads their ends every few milliseconds, catch-up reads old ranges, and a reconnecting client reads one account's events. Memory must not grow with the history.

**Index.** A per-block index in memory would grow by 600,000 entries a day, and an index file would double the writes and syncs. The file name is the only index: it holds the position and time at which an 8 MiB segment starts, and a read walks the block headers of that one segment.

**Accounts.** Per-account posting lists would need their own files and compaction. Each block has a Bloom filter instead, at 1.5 bytes per event. With 9,000 equally active traders a block of 1,638 events really contains 17% of them, so no block-level index can do much better; a test holds the filter to 21%. Each of 400 dealers is in nearly every block, so one scan takes a set of accounts.

**Damage.** Cutting a log at the first bad block and fetching the rest reuses the path that rebuilds an empty disk. But if three replicas are damaged in three different blocks, three cuts would destroy events that each still held. The cut-off segments are therefore moved to `quarantine/`, not deleted.

**A snapshot inside a block.** Truncating that block and writing its start again would leave a window in which a second power cut loses events that the write-ahead log no longer has. Recovery instead installs a new segment that starts with the shortened block, by rename.

**Found by a test.** After a disk stall the tail kept up to 64 written blocks until the next block was sealed, which on an idle log is never. It now shrinks as each write completes.

**Encoding cost.** Nine nodes on one host encode every event nine times. CPU time per event for 3.4 million events from one node of a benchmark run (30.4 bytes each), three alternated runs on a busy VM:

| Change | ns per event | Stored bytes per event |
|---|---|---|
| First version | 209, 210, 252 | 22.0 |
| No second running hash, one copy for all events' bytes, one filter word per key (kept) | 170, 176, 262 | 22.0 |
| And a reused Zstandard context | 159, 177, 239 | 22.0 |
| And level -1 | 158, 170, 170 | 24.4 |
| And level -5 | 171, 148, 150 | 28.6 |
| And level -20 (later series) | 125, 96, 108 | 38.1 |
| No compression (later series) | 63, 56, 38 | 55.9 |

The aim was to halve the cost, and it was missed: the gain is about 18% in the two quiet runs and none in the third. I expected the negative levels to be several times faster, but every level that stays under 30 bytes spends about 100 ns on these short repetitive records, so level 1 stayed. A longer minimum match and smaller hash tables gained nothing.

**Block format 2: no compression.** The compressor spent its time removing what we had added. The planes repeat the timestamp and keys that every event already holds, and 8 of an event's 28 bytes are a timestamp that is almost the previous one's. The engine now supplies a packer that stores a timestamp difference and derives the keys when it reads. These are the events of 8 s of `open` at 150,000 orders/s, in six rounds of two processes that ran at the same time:

| Body | ns per event | Stored bytes per event |
|---|---|---|
| Planes, compressed | 170 to 245 | 21.1 |
| **Packed** | 35 to 53 | 22.5 |
| Packed and compressed (`compress_history`) | 101 to 179 | 13.0 |

By arithmetic, nine nodes at the peak save half a core. The workload's request ids are short. Ids from a microsecond clock add about 5 bytes each, part of which compression would remove; we did not measure that.
