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
| Deleting a run's files during another run | Writes of 2 ms while the discards last |

So the stall follows the number of distinct blocks that were written and not deleted, and not the bytes. That fits a host that caches the guest's writes, and throttles them once about 14 GB are dirty.
Overwriting a dirty block adds nothing. The logs were 62% of those blocks, and all of them are written at the first start.

## Options

| Option | Distinct blocks after 60 s | Cost | Verdict |
|---|---|---|---|
| **A log of 512 MiB** | −4.8 GB | Twice the snapshots | Chosen |
| 384 MiB | −6.0 GB | 2.7 times the snapshots | The last 1.2 GB cost two thirds as much as the first 4.8 |
| Removing zero bytes from each batch, after an exclusive or with the previous record's first 160 bytes | None. The log gets 26% fewer bytes, and so fewer snapshots | A new format, and CPU time on the shard loop | It saves about 0.1 cores of background work |
| Zstandard for each batch, at level 1; −1; −7 | None. 46; 44; 29% fewer bytes | 44; 33; 24 µs for each of a loop's 1,300 batches per second | 3 to 6% of a loop that is 90% busy |
| Groups that hold three quarters of the log instead of five eighths | None. A sixth fewer snapshots | Half the margin before the pool grows | Not built |
| Reusing the most recently freed file | A quarter of the log, but not after a first start | | Not built |
| Incremental snapshots | At most −0.5 GB | A new format | Not built |
| **Zstandard with matches of 7 bytes and a hash table of 4,096 entries** | +0.03 GB | 196 to 214 ms for a node's snapshots instead of 264 to 302, in three alternations | Chosen |

**A smaller log does not end the growth.** History adds 4.9 GB per minute, so a longer run still reaches the host's limit. From then on the host has to write back history, and whatever part of the logs it has cleaned.

**Wrong guesses.** I expected to need a denser log format, because release 0.6.0 writes fewer bytes and stalls less. Its logs have the same size, so the difference is probably its smaller history. I also
took a rise of the median fill from 2.8 to 4.3 ms for the first round of snapshots, but the second round, with half as many bytes again, had the run's lowest latencies.
