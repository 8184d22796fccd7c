# Warm-up, compiler and collector options

Figures are from the `open` workload on a 32-vCPU VM with nine nodes, one run each unless stated.

## Warm-up

A node trades on nine throwaway nodes inside its own process, with real loops, TLS and the client library, and files in
memory. A smaller model would compile the wrong code, because the compiler drops every branch that it has not seen. The
real node replicates meanwhile, so a restart is not a longer loss of redundancy; it only declines to lead.

The first stopping rule, one second with under 150 ms of compilation, sometimes fired after 10 s, and the open then
spent 3.8 cores on compiling instead of 1.4. A likely reason is that the JVM counts a compilation only when it ends.
The rule became two quiet seconds in a row, and later [a count of reports](restart-time.md).

## Compiling without uncommon traps: reverted

One overloaded run logged 124 deoptimizations on a node around the open, for the first eviction, refusal and replay.
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:CompileThresholdScaling=0.25` cut compilation in the first 3 s
at 50,000 orders/s from 4.6 to 1.4 cores, and was adopted. That comparison was flawed, because the warm-up had also grown
from 20 to 30 s. At a fixed batch size the options cost shard loops 3.8 cores against 3.0 (the former with more host
steal), and a fully warmed node without them also opened at 1.4 cores. They were removed.

## Collector

At 50,000 orders/s with [dedicated CPUs](dedicated-cpus.md), over 30 s:

| Collector | Fill p50 | p99 | p99.9 | Observation |
|---|---|---|---|---|
| G1, 5 ms pause goal, no uncommon traps | 3.5 ms | 26 ms | 55 ms | 50 pauses of 8 ms on one node |
| G1, 1,500 MiB young generation | 2.1 ms | 9.7 ms | 85 ms | one pause of 81 ms |
| Shenandoah | 2.5 ms | 27 ms | 96 ms | still compiling on 2 to 3 cores for 18 s after the open |
| ZGC | 1.7 ms | 6.7 ms | 33 ms | no cycle during the run |

G1 and Shenandoah were expected to win, because they have compressed pointers and get transparent huge pages, which ZGC
gets only if `/sys/kernel/mm/transparent_hugepage/shmem_enabled` is `advise`. Under saturation the parallel collector
with huge pages did lower the median from 85 to 52 ms. For the tail, pauses and compilation mattered more. ZGC stays,
with compact object headers and the whole heap touched at the start.

### A collector without barriers, with the engine off the heap

With the tables in native memory, we expected a young collection to be short, and the serial collector's compressed pointers and lack of a load
barrier to save CPU. These are alternating runs of 5885a717 on a Zen 3 VM, 20 s at 150,000 orders/s. The young generation had 768 MiB.

| Collector | The nodes' CPU, µs per request | Fill p99, ms | Safepoints over 0.5 ms |
|---|---|---|---|
| ZGC | 97.0, 96.7, 92.3 | 33, 31, 8.2 | None |
| Serial | 87.9, 89.7, 89.3 | 439, infinite, 1,261 | Ten in each run, of 34 to 1,239 ms |

The saving is real, at about 7%, but the first collection copies all sessions and reference data, on shared CPUs and at all nodes together.
Pauses of that length cause elections.

G1 with a young generation of at most 3% of the heap and a pause goal of 5 ms was meant to split that collection into short ones. On b6793d7c,
likewise, with the steal in cores in parentheses:

| Collector | The nodes' CPU, µs per request | Fill p99, ms | Safepoints over 0.5 ms |
|---|---|---|---|
| ZGC | 91.1, 93.5, 91.5 | 49 (1.2), 20 (0.1), 33 (0.9) | None |
| G1 | 88.7, 92.9, 92.0 | 49 (1.6), 30 (0.3), 22 (0.0) | 240 to 250 in each run, of 5 to 48 ms |

The loops saved about 3 µs, and the collector took 1 of that back. The count of pauses shows that a node still allocated tens of megabytes per
second, and even the shortest pause was as long as the whole target. ZGC stays. Try again only once a node allocates almost nothing.

## The warm-up never finished

The compilers used two cores throughout every run, which we had taken for deoptimization. A log showed few of those. The node had
reported ready with its compiler queue full: the one C2 thread got 38% of a core beside the throwaway cluster, a single method
took up to 2.5 s, and two seconds without a *finished* compilation looked like the end. The warm-up now pauses until the queue is
empty. One warm-up on three CPUs:

| Options | C2 time | Methods | Warm-up |
|---|---|---|---|
| As before | 35 s | 1,036 | 40 s, unfinished |
| Three C2 threads, waiting for the queue | 85 s | 2,505 | 41 s |
| And `FreqInlineSize=100`, `InlineSmallCode=1000` | 43 s | 2,739 | 34 s |
| And `LoopOptsCount=5`, no unrolling | 38 s | 2,737 | 29 s |

This was the largest single gain: at 100,000 orders/s the one-second p99s went from 36-97 ms to mostly 6-10 ms (the build also had
fewer import entries). The smaller units cost the engine 0 to 5%, and about 10% on the hot book. Compiling without uncommon traps
cost it 12%, and was again rejected.

The deoptimizations that remained were in small methods that everything inlines. The worst was the first checkpoint, which the
warm-up had never reached. A first round with tiny buffers now does. The engine's late branches
needed [an exercise of their own](engine-speed.md#deoptimization-after-the-open).

### Larger units again

The smaller units were chosen on the engine's replay, where they cost little. In the cluster they cost more. Each site of one run got other options, and the options rotated over the sites in three runs of
60 s at 150,000 orders/s on a Zen 3 VM. **All six runs are invalid,** with 4.1 to 5.7 cores of steal, so only the ratios within a run mean anything. The table gives the fill p50 over that of the site with the old options.

| Options | Fill p50, ratio | The gateways' busy share, points | Warm-up, s |
|---|---|---|---|
| `FreqInlineSize=100`, `InlineSmallCode=1000`, as before | 1 (10.8 to 15.3 ms) | 0 | 36 to 43 |
| 250 and 2000 (chosen) | 0.90, 0.97, 0.93 | −1.7, −0.3, −0.3 | 41 to 45 |
| 40 and 500 | 1.48, 1.40, 1.38 | +2.3, +3.0, +4.3 | 37 |
| Shenandoah, for its compressed pointers | 1.28, 1.18, 1.39 | −2.0, +0.7, −2.0 | 23 to 38 |
| Generational Shenandoah | 1.26, 1.26, 1.46 | 0, +2.0, 0 | 23 to 25 |

I had expected smaller code to win in a loop that runs through so much of it in each iteration, and compressed pointers to win where cache misses dominate. Both guesses were wrong.
Shenandoah's warm-up also ended earlier, so its code may have been less complete.

## Huge pages

A dependent load in a 1 GiB working set took 475 ns on small pages and 233 ns on huge ones. The engine's replay benchmark, four
JVMs each at the same time, in µs per request for the last two of three rounds:

| Collector | Pages | Time |
|---|---|---|
| ZGC | small | 2.4 to 3.8 |
| Shenandoah | huge | 2.6 to 3.7 |
| G1 | huge | 2.1 to 2.8 |
| ZGC, after `madvise(MADV_COLLAPSE)` on its heap | huge | 2.0 to 3.1 |

Nodes ran Shenandoah for a while because of its huge pages, before this showed that its barriers take the gain back. G1 would
pause to copy a growing state. The collapse takes about 13 s, beside the warm-up. The load generator [has no concurrent collector](generator-tail.md).

The standard JVM metrics search for deadlocks, which stops every thread at each scrape. They are no longer registered.
