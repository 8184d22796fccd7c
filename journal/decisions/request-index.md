# The request index

## Problem

A status query for an id that the shard no longer remembers, or never saw, scanned its whole history: 0.9 s for an order and 2.6 s for a posting
at 50 million events, and by extrapolation 17 and 52 s per billion.

## Options

| Option | Verdict |
|---|---|
| Start at the time in the id | Wrong for a client whose clock is ahead, useless for counters, and gives no end |
| The engine records each account's highest id over time | Exact, but a cache miss per event on the order path, and no end either |
| A Bloom filter of ids per segment | Any form of id, but 11% more disk, and its 0.4 to 2% of false positives stay linear |
| **The lowest and highest id per account and range of events, in a tree** | Chosen. Exact for any id, and without false positives for rising ones. Random ids are scanned, as before |

Ranges are aligned by event index and not by segment, so repairs and fetched history need no special case. An account has one pair of ids per
magnitude, so a process with a counter does not spoil the clock ids of another.

A fill refers to its posting, so a dealer's range reaches back to its oldest posting that traded. A search for an id of that dealer scans the ranges
in which an older posting still traded.

An operator's `explain` may name no account, and at first scanned the instrument's whole history. It now passes over a range in which no account's
pair spans the id. One dealer with an old posting that still trades keeps its ranges from being skipped.

Writing the index with each block would have cost every replica time at the peak. It is built by reading the segments again, while the node is under 30% busy.
A busy node builds only what lies over 16 million events back. That also indexes the history of earlier releases.

## Numbers

Bytes read in `RecoveryCostTest`, with segments of 8 KiB and clock ids:

| Events | Size of the log | Search for an old id | For an id above all | Start | Start during a fetch |
|---|---|---|---|---|---|
| 20,000 | 166,368 | 10,874 | 3,308 | 13,738 | 29,432 |
| 200,000 | 1,673,194 | 11,966 | 2,790 | 10,460 | 20,019 |

`ReadBenchmark` read an order's history in 0.08 s, and in 0.3 s at ten times the size. That read names its account, so it already used the index. The smallest range has
262,144 events, about the length of the longest log of that run, so nearly all of it was scanned. The time should stop growing there; no larger cluster was timed.

A start still lists the names of all files: about 2,500 segments and 4,000 index files per billion events.
