# The engine's state: paged arrays and treaps

The postings' treaps and the page copies described here were later [replaced](../measurements/engine-speed.md).

## Problem

A node holds up to 1,000,000 postings, and a loop should not pause for more than about 200 µs. That rules out
serializing a snapshot on the loop, rehashing a table and scanning a shard.

## Decisions

- **All state is in pages of up to 1,024 longs.** A snapshot copies the page directories. A page is copied on its next
  write only while a snapshot is still being written, so nothing is copied between snapshots. Writing, reading and
  hashing the state are generic, and a new table cannot be forgotten by them. The cost is that rows are numbers and
  fields are columns.
- **One treap per book, with subtree sums.** Price levels with FIFO lists are the usual design, but here a posting can
  lose its local share and regain it without losing priority, and gathering needs each site's depth within a limit.
  The tree does both in logarithmic time, for any number of prices. We did not build the alternative.
- **Linear hashing**, which splits two buckets per insertion and never rehashes.
- **The idempotency table is a ring with bucket chains that end at the eviction point**, so nothing is unlinked. An id
  above the account's highest is new without a search. A chain per account would make a retry scan an eighth of the
  table when there are 8 accounts.

A posting's row is 240 bytes, and its index adds 8. A remembered request takes 32.

## Measurements

    mvn -pl engine -am test-compile
    java -XX:+UseG1GC -Xms2g -Xmx2g -XX:+AlwaysPreTouch --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED \
      -cp "engine/target/test-classes:$(printf '%s/target/classes:' engine protocol clock storage)$HOME/.m2/repository/org/agrona/agrona/2.6.0/agrona-2.6.0.jar" \
      dev.mulberry.engine.EngineBenchmark

One thread of a 32-core AMD EPYC virtual machine that other work kept at a load average of 24 to 28. Figures are
nanoseconds per request, about one event each, as the range of the last three rounds of a run. One site, so no imports.

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 64 shards, 480,000 postings, first version | 2,439-3,345 | 1,816-2,882 | 2,405-2,443 |
| The same, with the three changes below, run alternately | 4,786-5,368 | 1,703-1,764 | 2,258-2,840 |
| With transparent huge pages | 1,679-1,944 | | |
| 1 shard, 125 instruments (`-DshardCount=1 -DinstrumentCount=125`) | 574-876 | | |

The goal was well under 1 µs. **It is met only when the state fits the cache.** We had guessed 80 ns per cache miss. A
pointer chase on this machine took 160 to 210 ns over 16 MB and 260 to 520 ns over 512 MB. The profile is flat, and its
top entries are all first touches of a row: hash bucket and key 14%, idempotency table 17%, descent of the tree 12%.
With 1,000,000 postings and ZGC the first version took 4.4 to 6.3 µs.

Three changes each remove a memory access: scalars as plain fields, the tree's root in the book's row, and linking
idempotency entries 32 at a time so that their misses overlap. Their gain is smaller than the noise above, so it is not
shown. A second page directory for writes, in place of a flag per page, showed no gain either and was reverted.

A warm capture took about 0.1 ms for a 3 MB shard and 0.17 to 0.42 ms for the 24 MB hot shard. The first capture in a
process took 1.2 to 2.3 ms, so warm-up should take one.

## Three sites

On a running cluster the engine was the largest cost of a shard loop. To see small gains on a noisy host, we recorded one
site's entries of `open` at 150,000 orders/s, imports included, and replayed them into several versions in one JVM,
alternating every 20 ms of the recording. The same version cost from 2.6 to 6.4 µs per request as the host's load varied,
but the ratios held to a few points over nine runs.

| Change | Gain by itself | Kept |
|---|---|---|
| A fill subtracts its quantity without reading the children; a reprice adds its weights while it descends; tree loops fetch a page once | 5 to 9% | Yes |
| A reprice queues its book only if an order waits there; the next deadlines are cached | 4 to 6% | Yes |
| Per-site state in small arrays instead of pages | 3 to 4% | Yes |
| Varints eight bytes at a time, with `Long.compress` and `Long.expand` | None | No |
| Reading every cache line of a row as soon as its number is known | -1 to 2% | No |
| Touching the buckets, rows and parents of a whole import batch first | 0 to 5% | No: a quiet shard's batch has about 3 events |
| Twice the hash buckets, and skipping empty flushes | None | No |

Together the kept changes gain 12 to 16%, far short of the 1.5 µs that we aimed for. Page size matters more: side by
side, G1 or the parallel collector with transparent huge pages took 17 to 25% less than ZGC, which got no huge pages on
this host. We did not separate the collectors' barriers from the page size.

## Minimums

The benchmark's workloads missed one case. With 10% of a hot book's postings carrying a minimum and 2% of its orders
resting, small orders pile up behind postings that they cannot fill, and every review walked each order past each posting.
Three engines did not finish 360,000 such requests in 100 s. Each tree node now also holds the smallest valid fill in its
subtree, and an order is skipped when a larger one with a better limit has just failed. The same load takes 5.3 µs per
request and site.

## Packing blocks before compression

A node's 64 engines with 500,000 postings are 300 MB of blocks, four fifths of it zero bytes, and Zstandard takes about 2 ns for each byte.
Snapshot format 3 removes the zero bytes first, with one bit-extraction instruction per cell. CPU time to write all 64 snapshots, in seven
rounds of two processes that ran at the same time:

| Blocks | ms | MB |
|---|---|---|
| Compressed | 671 to 919 | 45 |
| **Packed, then compressed** | 321 to 640 | 43 |

Reading takes the same time. In a prototype, level -3 alone saved 15% of the time and wrote half as much again, and packing alone wrote 57 MB.
The disk is shared with commits, so we kept the smaller output.
