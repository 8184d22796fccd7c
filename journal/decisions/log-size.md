# The default size of the log

**Problem.** Most runs of 60 s at the peak had seconds in their second half in which log writes took 13 to 400 ms. The nine nodes share one virtual disk, whose host cannot be seen.

## What is written

One run of `open` at 150,000 orders/s, with logs of 1,024 MiB. The rates are from a block trace of its first 50 s.

| File kind | MB/s | Bytes per request | Requests to the device, per second | Distinct blocks after 60 s, GB |
|---|---|---|---|---|
| Write-ahead log | 177 | 840 | 12,000 | 9.7 |
| History | 80 | 380 | 930, with the snapshots | 4.9 |
| Snapshots | 20 | 95 | | 1.0 |
| Inodes, for the log's modification time; the file system has no journal | 8 | 39 | 2,000 | 0 |
| Flushes | | | 8,600 | |

| One segment of 64 MiB | Share | Count | Mean bytes |
|---|---|---|---|
| Imported events | 37.9% | 33,637 imports | 756 |
| Orders, amends, posts and cancels | 23.4% | 203,997 | 77 |
| Padding | 14.7% | 4,821 batches | 2,040 |
| Entry headers | 13.6% | 142,661 | 64 |
| Record headers | 7.7% | 129,517 | 40 |
| Import and batch headers | 2.7% | | 46; 52 |

A stored event takes 32.7 bytes, and fills are 69% of them. A node's 64 snapshots were 76 MB at the end.

## What the stall follows

| Observation | Result |
|---|---|
| That run | Pauses of 4 ms from second 48. From second 55, requests took 60 to 80 ms and the disk 60 MB/s. The files then had about 15 GB |
| Around that stall | No burst of discards, new files or syncs. The snapshots' rate was as in the fastest seconds of the run |
| Filling 12 GB of new logs on an idle disk, four times | 1,200 to 1,900 MB/s |
| The same while an earlier run's 15 GB or more still existed, twice | 340 to 590 MB/s, with requests of 4 to 9 ms |
| A C program overwrites 8 GB in rotation for 70 s, 13 GB in all, and then 1.8 GB | No stall, and the same latency for both sizes once other work had ended |
| An [earlier probe](../measurements/release-0-7-0.md#the-size-of-the-log) | No stall with 2.4 or 9.7 GB of logs, and stalls with 19 GB |
| Deleting files during another run | Writes of 2 to 100 ms while the discards last |
| The disk's counters in ten full runs of 55 to 140 s with logs of 1,024 MiB, on a machine that also held other files | Four had one stall of 1 to 5 s, from second 3, 7, 55 and 75, and one more had discards. None had a second stall. Two runs of over 2 minutes had none |

So on this VM the stall does not follow the bytes, and probably follows the distinct blocks that were written and not deleted. That fits a host that caches the guest's writes and throttles them when its cache is full, where overwriting
a dirty block adds nothing. **The limit is not a constant:** it was about 15 GB in the traced run, and other runs passed that size without a stall. The logs were 62% of the distinct blocks, and all of them are written at the first start.

## Options

| Option | Distinct blocks after 60 s | Cost | Verdict |
|---|---|---|---|
| **A log of 512 MiB** | −4.8 GB | Twice the snapshots | Chosen |
| 384 MiB | −6.0 GB | 2.7 times the snapshots | The last 1.2 GB cost two thirds as much as the first 4.8 |
| Removing zero bytes from each batch, after an exclusive or with the previous record's first 160 bytes | None. The log gets 26% fewer bytes, and so fewer snapshots | A new format, and CPU time on the shard loop | It saves about 0.1 cores of background work |
| Zstandard for each batch, at level 1; −1; −7 | None. 46; 44; 29% fewer bytes | 44; 33; 24 µs for each of a loop's 1,300 batches per second | 3 to 6% of a loop that is 90% busy |
| Groups that hold three quarters of the log instead of five eighths | None. A sixth fewer snapshots | Half the margin before the pool grows | Not built |
| Reusing the most recently freed file | A quarter of the log, but not after a first start | | Not built |
| `compress_history` as the default | −1.3 GB | 0.28 cores | It stays off: the smaller log costs a seventh as much for each gigabyte |
| Incremental snapshots | At most −0.5 GB | A new format | Not built |
| **Zstandard with matches of 7 bytes and a hash table of 4,096 entries** | +0.03 GB | 196 to 214 ms for a node's snapshots instead of 264 to 302, in three alternations | Chosen |

## Result

One run of 105 s had logs of 512 MiB and `compress_history`, and 0.2 cores of steal from second 10 to 60. It was ended before its check, so it has no p99 of its own.

| | 1,024 MiB | 512 MiB, compressed history |
|---|---|---|
| Files after 60 s; 105 s, GB | 15.6 | 9.9; 12.7 |
| The device's mean write in the worst two seconds | 75 ms | 0.44 ms, in second 8 |
| Snapshot threads; history threads, cores (the first column is another run) | 0.22; 0.48 | 0.37; 0.76 |
| The writer threads' CPU time in 50 s | 170 ms | Under 10 ms |

Capturing a snapshot takes the shard loop 0.4 to 0.9 ms, measured on three nodes at 20,000 orders/s. At the peak each loop now does so about four times a second instead of twice.

The one-second p99 was 4.1 to 7 ms in most of seconds 19 to 53, and 12 to 32 ms in the first 16. In those the device's flushes took three times as long, with no more bytes, as in some runs with the larger log and not in others. That was not traced.
Second 96 had 324 ms, also untraced; the device's mean was then 0.31 ms.

**The smaller log does not remove the stall.** On the VM above, none of three full runs with it stalled. On a second VM, which ran nothing else, it did not help visibly:

| Second VM, `open` at the peak | Slow log writes |
|---|---|
| 512 MiB, two of three runs of 60 s | 36 to 263 ms in seconds 42 to 45, when the files had about 10 GB by arithmetic |
| 512 MiB, 170 s | A one-second p99 of 65 ms in second 52, 1,294 in 73 to 75 and 905 in 116; 276,907 orders refused |
| Release 0.6.0, with 1,024 MiB | Seconds 54 to 59 |

So the size of the files does not predict the stall there, and it recurs. The two sizes were not alternated on either VM, and the gain of this change is **unproven**. History adds 4.9 GB per minute with any log,
and the host must write back at least those 80 MB/s.

| Further option | State |
|---|---|
| Suspending the paced writeback for 1 s after one call takes 10 ms, so that a throttled disk serves only the log | Kept, as `WritebackBackoff`. In [three alternations](../measurements/speed-of-0-7-1.md#runs-on-the-way) the longest costly log write was 48 and 49 ms, against 111 and 501 without it; the third run of each had none. That suggests a gain and does not prove one |
| `compress_history`, which leaves 57 MB/s | Its one run, above, had no stall. It was not run on the second VM |

## The latency of one write

In the block trace a log write takes 0.11 ms in the device and a flush 0.07, and a flush first waits for the one in progress. One commit in six also writes the inode, in 0.09 ms. The loop measures 0.48 ms, which
includes its submission and the time until it looks for the completion. Submitting takes the loops about 1 µs per request, half of it the exit to the hypervisor. A commit does not need the leader's own write.

A C program appended history-sized blocks to 48 files, with the variants interleaved. None would save over 0.03 cores, so none was built.

| CPU time per block of 54 KB | µs |
|---|---|
| As built | 83 |
| `sync_file_range` without waiting; after every fourth block | 68; 66 |
| `O_DIRECT`; preallocation; aligned writes of 64 KiB | 69; 68; 75 |
| Dropping the written pages from the cache | 91 |

**Wrong guesses.** I expected to need a denser log format, because release 0.6.0 writes fewer bytes and stalls less. Its logs have the same size, so the difference is probably its smaller history. I also
took a rise of the median fill from 2.8 to 4.3 ms for the first round of snapshots, but the second round, with half as many bytes again, had the run's lowest latencies.
