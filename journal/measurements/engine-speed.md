# The engine's cost per request

## Problem

With nine nodes on one host, each node's one shard loop applies all 210,000 requests/s of `open`, and the engine and its
listeners were two thirds of that loop. The goals were 1 µs per request with cold caches and 0.4 µs on the hot instrument.
**Both are missed**: the changes below gain about a sixth.

## Method

`CommandLogRecorder` runs a workload at three sites in virtual time and writes one site's entries, imports included.
`CommandLogBenchmark` replays them as a node would, and prints thread CPU time and a digest of the events.

    ./mulberry --version && mvn -pl testbed -am test-compile
    run() { java -Xmx8g -XX:+UseTransparentHugePages --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED \
      -cp 'testbed/target/test-classes:cli/target/lib/*' dev.mulberry.testbed.rebalancing."$@"; }
    run CommandLogRecorder open 150000 10 60000 open.log
    run CommandLogBenchmark open.log 5 2048

The host was shared, and one build took from 2.1 to 3.5 µs on `open` as its load changed. So we loaded the builds into one JVM
with a class loader each, and alternated them every 100 ms of the log. Ratios then held to about 2%. *Hot* below is `open`
with one instrument at 300,000 orders/s, which has 43,000 postings.

## Roofline

In C on the loaded host, with huge pages, over 256 MiB: one dependent read took 380 ns, 16 independent ones 480 ns, and 64
took 1,230 ns. So we counted dependent misses, from the code, for a book of four postings:

| Request | Treap | B+ tree |
|---|---|---|
| Imported fill | 6 to 7: bucket, row, ancestors, forecast, book | 3: bucket, row, then root and forecast together |
| Reprice | 5 to 6: bucket, row, each other posting, book | 4: bucket, row, root, book |
| Local order | 8 to 9: account, bucket, book, forecast, descent, the posting's bucket | 3: account and bucket, then book, root and forecast, then row |

That predicted a gain of about half, and it was a wrong guess. A book of 200 postings, which fits the cache, costs 1.0 µs per
request on the loaded host and 0.6 µs on a quiet one. That part is some thirty steps of 20 to 60 ns, such as decoding,
hashing, the escrow check and the forecast. And posts, cancels, parks, releases and acknowledgements, which the table
leaves out, take about 30% of the time.

## Attempts

Each figure is the change in time against the build that it was added to. Rows down to the batch prefetch ran under
Shenandoah, and later ones under G1.

| Change | `open` | Hot | Kept |
|---|---|---|---|
| A B+ tree per book instead of a treap, with its root at a computed address | -6% | -11% | Yes |
| No flag per page on writes | +1% | -2% | Yes, as part of the new snapshots |
| Resolving a row's page once per operation; a local fill skips the hash index | -7% | -10% | Yes |
| Before each request, reading both candidate hash rows and the whole root | -2% | +9% | No |
| Off-heap pages, aligned and without bounds checks (prototype, on the previous row) | -10% | -5% | No: it needs manual lifetimes |
| One flat off-heap array per table (likewise) | -20% | -17% | No: growth copies the table or faults on the loop |
| Prefetching a whole entry in passes, one reference of every request per pass | -1% | -3% | No |
| The same across 3 KiB of entries | -6% | -6% | No: 400 lines, and each event is decoded twice |
| Reading an order's account, root and forecast together | -3% | +2% | Yes |
| Remembering the last hash lookup | -1% | 0% | No |
| Unchecked array access | -2% | -2% | No |
| Pages of 128 KiB instead of 8, snapshotted in blocks of 8 KiB | -3% | +1% | Yes |
| Pages of 512 KiB instead of 128 | -2% | 0% | No: growth is a longer step |
| A table's first page in a field | +5% | | No |

Two changes bound a worst case and were not timed alone. An entry now runs about 24 parking reviews at most, not 192. The table
of closed postings has 2 entries per bucket, not 64, because each cancel of an ended order searches it three times.

The new snapshots first had a leak. An idle shard's checkpoint captures the state and drops it, which had been harmless and now
kept every write on the slow path. The simulator now fails if a snapshot is open at the end.

## Result

Nanoseconds per request in three alternating rounds, under G1 with huge pages and the nodes' compiler options. The logs were
recorded under rules version 1, and both builds emitted the same events.

| Workload, orders/s | Before | After |
|---|---|---|
| `open`, 150,000 | 2,703, 2,423, 2,162 | 2,219, 2,011, 1,799 |
| `bursty`, 150,000 | 1,793, 2,017, 1,948 | 1,508, 1,701, 1,669 |
| `scarce`, 150,000 | 2,468, 1,708, 1,788 | 2,201, 1,507, 1,549 |
| `quotes`, 20,000 | 2,645, 2,079, 1,653 | 2,103, 1,674, 1,339 |
| `blocks`, 10,000 | 6,712, 6,874, 7,339 | 6,831, 6,913, 7,441 |
| Hot | 861, 734, 797 | 686, 613, 665 |
| `scarce` with one instrument, 200,000 | 1,029, 1,004, 1,016 | 1,028, 1,016, 1,030 |

*After* includes reading and writing varints a word at a time.

The price is memory. A posting's row fell from 240 to 168 bytes, but each book has a root of 1 KiB. By arithmetic, 1,000,000
postings in 120,000 books take 291 MB instead of 240.

## A second attempt at halving it

The engine was still two thirds of a shard loop. **The goal of half the time was missed again**: the gain is 7 to 9%.

The replay now appended to the history too, ran followers every 100 ms, and used ZGC on huge pages with the nodes' compiler
options. *Hot* here is one site with one instrument at 150,000 orders/s. One build took from 1.4 to 4.6 µs on `open` as the host's
load changed. Ratios within a process hold to about 1%, but another process compiles differently and can move them by 3 to 5%.

Timer samples by instruction address (the virtual machine has no counters) fell on 220 KB of code. The 200 most frequent
addresses had half of them. The largest were the first read of a posting's row (6%) and of its hash bucket (5%), and no other
reached 2%. In C, a dependent read took 176 ns over 8 MiB and 220 to 310 ns over more, so the shared L3 cache holds almost nothing.
Sixteen independent reads took 33 ns each.

Each figure is the change in time against the build that it was added to, over two or three rounds. All builds emitted the same events.

| Change | `open` | Hot | Kept |
|---|---|---|---|
| An import is hashed once, and an event's last bytes without a loop | -2% | | Yes |
| The ends of all varints are found before any is decoded | -1 to -2% | | Yes |
| A plain fill subtracts two sums instead of weighing the posting | 0 to -2% | | Yes |
| The history's open block is a field | 0 to -1% | -5 to -6% with the three above | Yes |
| A reprice skips the pending requests, and a remote order the book's timers | +1 to -2% | 0 to -1% | Yes |
| The request table loads 32 buckets in a loop of its own | 0 to -2% | -2 to -4% | Yes |
| Unrolled addition of weights | 0 to -2% | 0% | Yes |
| A tree node's page is resolved once per change | 0 to -1% | -4 to -6% | Yes |
| Prefetching in passes over an entry, or 1 KiB of a follower's entries | 0 to -2% | | No |
| The same, decoding only the keys, over 1, 4 or 32 KiB | -2 to -3% | | No |
| The same with branch-free loops, over 1 or 8 KiB (one round) | -3 to -4% | | No: a second parser, and a look-ahead in the replica |
| Prefetching in passes for the amends of large entries only | | -3 to -5% | No: a second parser |
| Loading a posting and its book together, before comparing their keys | 0 to -2% | +2 to +3% | No |
| Remembering an index's last search | 0% | | No |
| Caching the heads of the acknowledgement queues | 0% | | No |
| One page lookup for two cells of a posting; one search for an order's book | -1 to +1% | 0 to +3% | No |
| One range check per table read | 0 to -2% | +2 to +3% | No |

We expected a quarter from prefetching. With its loads left out of the timing it gained 20 to 23%, which is thus the most that it
can gain, and the loads cost nearly that at every window size. Java has no prefetch instruction, so a pass must wait for its loads,
and it also runs for the many rows that are already cached.

Four JVMs that shared one CPU compared options. The default inlining limits gained 3 to 4%, Agrona without bounds checks 2 to 4%,
and no loop unrolling or range check elimination 0 to 2%.

What is left is less work, not faster work. On a cluster, a leader's shard cost about twice a follower's, because each small entry
starts with cold caches. `IMPORTED` is 22% of all events, and parking and releasing take about a tenth of the time. Changing those
two needs a new rules version.

## Deoptimization after the open

The deoptimization logs of nine nodes named 13 branches of the engine that the warm-up had never taken. Five were in parking a deep
book, which is the likely cause of a burst of latency that we had blamed on the number of reviews. Others were the first expiry of a
request, the first reuse of a page and the first measured round trip. `EngineWarmUp` now runs three full-size engines for 65 s of
virtual time, which costs about 2 s of CPU. In one run each at 150,000 orders/s, the engine's traps under load on nine nodes fell
from 95 to 11. Nine of those were the first empty queue of parking reviews, whose branch was then removed without another run. The
effect on latency was not measured alone.

The same exercise shows that the engine allocates nothing in a minute of steady state. A busy shard did allocate: requests expire a
second's worth at a time, and a table kept only one of the freed pages. A fixed limit of 64 spare pages was wrong too, because every
shard that had once been hot would have kept them. The limit now follows the table's size.

## A third attempt

The goal was again half the time, by a ledger with one record per book. **It was missed: the gain is about 6%**, and the checks that came
with rules version 4 cost more. On a log of version 3, this engine takes 7.7, 7.9 and 8.8% longer than that of release 0.4.0.
We did not build that ledger. We first tried each of its three mechanisms alone (fewer dependent
misses, loads in batches, and fewer instructions per cell), and none gained over 9%.

The replay was 8 s of `open` under ZGC on huge pages, with the builds alternating in one JVM. Requests were retained for 2 s instead of 20,
because shorter logs never evict any. The host's load was 30 to 120 on 32 cores, and one build took from 1.6 to 3.2 µs per request.
Three copies of one build agreed within 1.4%.

| Change | Time, one figure per round | Kept |
|---|---|---|
| Another site's park or release skips the book | -1.8%, -1.8% | Yes |
| Reads of postings and tree entries have no branch | -1.2%, -1.6% | Yes |
| One index search per fill, amend and release; one page lookup per root prefetch | -2.3%, -1.1%, -0.7%, -1.9% | Yes |
| Two evictions per request instead of 32 | -1.0%, -0.9%, -0.5%, -0.6% | Yes |
| A direct map from instrument to book | +0.4%, +0.3% | No |
| With it, an imported event loads its book and its posting together | -0.4%, -1.4% | No |
| Evictions prefetch their accounts | +0.6%, +1.2% | No |
| The forecast resolves its row once and has no branch on the site | +0.8%, +0.9% | No |
| Prefetching in three passes, over one entry, 1.5 KB or 6 KB (one round each) | -0.6%, -1.3%, -4.1% | No: a second parser |
| Pages of 1 MiB | -1.3%, -0.5% | No |
| Every page allocated in full, so that no read has a branch | -3.0 to -5.6% | No: hundreds of MB more |
| One flat array per table | -8.8%, -7.3%, -7.3% | No: growth copies the table on the loop |

We guessed twice that one cause dominated, first instructions and then dependent misses, and both guesses were wrong. With 128 instruments,
a follower still takes 1.2 to 1.8 µs, and no method has over 6% of that. In C, a dependent read took 280 ns and each further line in
flight 15 to 30 ns, so the prefetch passes cost 18% to save 22%. In separate processes, the parallel collector was about 10% faster than
ZGC, whose barrier runs for every reference on the way to a cell. The default inlining limits and Agrona without bounds checks changed nothing.
A throw-away ledger with flat arrays and no validation had been 2.6 times faster, so its gain must be the product of many such factors.
Getting it means rewriting the engine's object graph as a whole, not only its books.

Time per millisecond of the log showed one thing that means hide. Every second, all shards evicted that second's requests together,
and the time of that 50 ms rose from about 340 to 420-460 µs per ms. With two evictions per request it stays under 380. The first parking
reviews, 2 s after the open, still raise it to about 500 for a quarter of a second.

`AccountActivity` added 4.4 to 7.5% to the replay, for two random writes per fill. We had planned to move it to the history thread, which
saves no CPU time and makes a replay scan the events that are not indexed yet. It now collects 2,048 events, reads its table once in order,
and then updates it in the cache. That adds 0.5 to 3.7%, and was 2.7 to 5.5 points less in each of six rounds.

## Native tables and prefetching

The goal was 35%, and this time we built the changes that the earlier attempts had rejected. **The gain is 36%**: 32% on leaders and 40% on
followers. The events are unchanged.

The replay was 10 s of `open` at 150,000 orders/s on a shared AMD EPYC (Zen 5), under the nodes' JVM options, with requests retained for 3 s.
Builds alternated in one JVM every 200 ms of the log. One process can compile a build 3% better or worse than another does, so the final figures,
and the rows marked *, are means over five processes.

| Process | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before, ns per request | 1,428 | 1,466 | 1,474 | 1,522 | 1,428 |
| After | 940 | 960 | 920 | 963 | 898 |

Other workloads gained less, with one figure per round: `scarce` at 150,000 orders/s 34 and 28%, and `quotes` at 20,000 15%.
We did not profile them.

In C, a dependent read took 190 ns, and each further line in flight 10 to 20 ns. The first reads of buckets, postings and books were about a
quarter of the profile. Each figure below is the change against the build that it was added to.

| Change | Time | Kept |
|---|---|---|
| Aligned native pages and directories, and rows as addresses | -7 to -8% | Yes |
| One record of two cache lines per book, with its forecast; one row per account | 0 to -5%, inferred from two processes | Yes |
| Prefetching in passes over an entry, reading only the keys | -12% | Yes |
| The same across a follower's consecutive entries | -5 to -8% | Yes |
| Scalars as their owners' fields instead of objects | -5% | Yes |
| Prefetching for parking reviews and reserve decisions; no search of an empty index | -2 to -3% | Yes |
| Queues and maps as one object each; fewer row lookups in `Escrow` | +1 to -1% | Yes |
| Membership and contacts as derived bit sets | -1 to -3% | Yes |
| Prefetching each pool's next row before 8 lookups or more | -1 to -2% | Yes |
| The same before 2 lookups | +1 to +3% | No |
| The deadline is computed once per entry, and decides whether to look for work | 0 to -2% | Yes: a node asks several times per entry |
| Columns are checked only with assertions* | -2.5% | Yes |
| Constant page geometry for postings, books and trees* | -1% | Yes |
| Windows of 96 lookups instead of 32, no branch in the bucket number, and no row for a remote order that its next fills complete* | -3% | Yes |
| Varints without bounds checks*, or with their slots packed into a word* | -0.7%, -0.5% | No |
| Prefetching the account list and pending requests of a new posting | 0% | No |
| Row hints for a local event's items, and a short dispatch of imported fills* | 0% | No |
| Scratch objects shared by all engines* | -1.6% | No: engines move between threads |
| Row lookups as calls, for smaller code | +10 to +13% | No |

Prefetching had gained 6% at most on heap pages. The likely difference is that a pass now only collects addresses, and one short loop loads them
all. Those loads are 11% of what is left, decoding, encoding and hashing 12%, and the rest has no peak. Replaying each shard in runs of 200 ms was
another 22% faster, which bounds what cold engine objects cost.

Three things were not built:

- **Slots in the book's record.** A tree's root already is 15 unsorted slots at a computed address, and it now loads together with the record.
- **One flat reservation per table.** A node has thousands of tables, so they would be on small pages and fault on the loop.
- **Fewer events.** An `IMPORTED` event must precede the next local event anyway, so by our estimate a delay would remove only a quarter of
  them. Less parking costs reclaimable quota. The recorded log parks before the open, so it does not show the first reviews' spike.

The price is manual memory. A replaced engine is freed at once, and any other by a `Cleaner`. An engine now takes so little heap that 300
simulator seeds held 2.9 GB of native memory before the collector ran, so the simulator requests a collection above a limit. A node touches a fifth
of `heap_mib` at its start, and its main thread keeps a margin beyond that.
