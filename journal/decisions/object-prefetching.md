# Loading a leader's engine objects in one loop

## Problem

At 150,000 orders/s the three leaders' engines take about 14 µs per request, and the six followers' 8. A leader thus needs three and a half times as long for the same work,
and most slow fills wait for a leader that is computing. The goal was a third less. **It is missed: leaders gain 7 to 10%, and followers nothing.**

A leader applies two commands at a time, about every 2 ms for each shard. With every field access of the replay instrumented, such an entry used 162 heap objects and only 60 cache lines of tables.
Only the tables were prefetched. In C on the loaded host, a line that was last read 2 ms earlier cost about 100 ns in a chain of references, 10 ns in a loop over known addresses, and 4 ns if those were consecutive.

## Method

A temporary build wrote the entries that node a1 applied in a run of `open`, with their times and its role. The replay followed those times, and wrote 2 to 8 MiB of other memory after each 1.5 ms.
The builds had one class loader each and alternated every 6 ms of the log, under the nodes' JVM options. Each figure is one process's ratio of thread CPU time. The host was loaded by other work, and the gains were larger the more it was.
All builds emitted the same events. Processes agree within about 2%, so smaller gains cannot be shown.

`CommandLogRecorder` puts commands and imports into one entry, and `CommandLogBenchmark` leads the hot shard. That hides the fixed cost of a small entry, which is why [an earlier attempt](../measurements/engine-in-the-cluster.md) found only 2% here.

## Changes

| Against the engine before | Leaders | Followers | Kept |
|---|---|---|---|
| `ObjectPrefetcher` loads the objects that over half of the entries use | −7.7, −8.7, −8.2, −8.1% | +1.3, −1.9, +0.7, +1.3% | Yes |
| Also, an order skips the tables of firms, frozen postings and early cancels where they cannot match, and an entry the held postings | −11.0, −9.7, −11.5, −9.7% | −1.4, −1.0, −0.6, −1.1% | Yes |
| Both, on the recorder's `open` | −7.3, −7.3, −7.6% | +0.4, +0.6, −0.7% | |
| Both, on the recorder's `scarce` | −7.4, −5.9, −9.0% | −1.1, −1.7, −3.7% | |
| One array instead of five for the row prefetcher's lookups, alone. The rows above include it | +0.5, −1.5, −0.3, −0.3% | +0.7, −1.1, +0.9, 0.0% | Yes: beside the others it gained 1.1, 0.3 and 1.6 points |

The table of early cancels was meant to be empty in normal operation. But a cancel that arrives after its own import leaves a row for a day, and one such row made every request of the shard search the table.

The price is `HotObjects`, a list of field names that reflection resolves. A path that no longer exists is ignored, and fails `ObjectPrefetcherTest`. The loop itself is now a sixth of a leader's engine time.

## In the cluster

A temporary build switched both changes every 17 ms during one run of `open` at 150,000 orders/s for 60 s, with 0.16 cores of steal. It timed each call in which a leader applied entries, listeners included.
Each variant had 1.6 million calls on the nine nodes.

| | Neither | Skipped tables | Prefetch | Both |
|---|---|---|---|---|
| Nanoseconds per call | 25,435 | 25,057 | 24,306 | 23,361 |
| Change per byte of entries | | −2.1% | −4.5% | **−7.1%** |

The nodes gained from 3.9 to 9.1%, and the three with the longest calls least. That is about 22 ms per second of each shard loop, or 0.9 µs per request. The effect on latency was not measured.

A prototype also prefetched the objects of a replica's other stages, in an earlier run of 45 s that switched likewise. These are nanoseconds per call on one node; four others agreed. Its list for the first row also had the listeners' objects.

| Stage | Without | With |
|---|---|---|
| A leader applies entries, listeners included | 29,229 | 26,607 |
| A leader takes a gateway's or site's message | 2,177 | 2,320 |
| A leader proposes | 4,597 | 4,821 |
| A leader publishes | 3,183 | 3,435 |
| A leader takes a Raft message; replicates | 331; 751 | 503; 945 |
| A follower takes a Raft message; replicates | 1,001; 869 | 1,366; 1,131 |

So only the engine gains. The likely reason is that the loop visits the other objects several times per round.

## What did not pay

| Idea | Result |
|---|---|
| Also the objects that 22 to 60% of the entries use | Within the noise |
| The loads in address order, or two per object | −13.4 and −12.8% against −13.9%. The 228 lines are on 45 pages, and memory limits the loop |
| Prefetching for followers too, with the offsets in each engine | Leaders gained only 2 to 10%, and followers lost 1 to 4% |
| Loading the tables' directories too: all, or those of the listed tables | +1.5 and +1.3% |
| A second list for imports, of 78 objects | Imports −4%, which is under 2% of a leader |
| Prefetching free rows only from 8 lookups instead of 2 | +1% |
| Room for 384 lookups instead of 128, or announcing no entry that exceeds them | Within the noise |
| No loop unrolling, strip mining or range check elimination; the default inlining limits; `UseAVX=2` | Within 3% in three rounds of separate JVMs that took turns on one CPU. Run side by side instead, each had seemed to gain 10% |
| The parallel collector, likewise | Leaders −8.4, −10.4, −9.9%, followers −4.3, −5.4, −5.0%. [Its pauses](../measurements/jvm-options.md) exclude it |

**Wrong guesses.** We expected the features of 0.7.0 and 0.7.1 to hold several removable percent each. In a leader's profile serving claims is about 3% and the other sites' request ids 2%, and neither can go without a change of behaviour.
We also suspected the copies for an open snapshot, which were 0.04% of the shard loops' samples.

## What stands in the way

After the loop, no line of a leader's profile has over 4%. A leader's call applies about seven commands and events, whose rows come from main memory in up to five dependent passes.
Halving the objects' cost would need one block of memory per engine, or scratch objects shared by a loop's engines. Either changes most classes of the engine.
