# What the engine costs in the cluster

## Problem

Each request of `open` is applied nine times, which [takes about 30 µs](where-the-time-goes.md) of the host's 134. The goal was a third less.
**It is missed.** The replay takes 9% less, and followers about a sixth less again from rarer batches. The cluster saved about 2 µs.
[Earlier attempts](engine-speed.md) had already moved the tables to native memory and added the prefetcher.

## Profile

async-profiler sampled nine overloaded nodes on a Zen 5 VM for 10 s at 150,000 orders/s. The engine and its listeners took 26 µs per request.

| Part | µs per request |
|---|---|
| The prefetcher | 4.2, of which 1.4 waits for its loads and 0.8 visited the engine's 65 pools |
| History, feed and other listeners | 3.6 |
| Decoding, encoding and hashing | 1.9 |
| The largest single method | 1.4, which is that wait |
| Methods of under 0.04 each | About 9 |

The heap and the engines' tables were wholly on huge pages. By the code, an order touches 14 cache lines of tables and probes one hash index, an imported fill 8 lines and one index,
and a reprice 11 lines and one index. An entry also touches up to 300 lines of its engine's own objects. In the profile of a cold leader, many of the top frames are one-line getters.

Rare requests cost far more than their number, because their code and rows are cold. In the replay, the 1% of orders that wait for quota took 6% of the time, cancels 5%, and parks and releases 5%.

## Method

The replay of `CommandLogBenchmark` ran under the nodes' JVM options on huge pages, with one class loader per build. Each build applied 4 s of `open`,
and 4 MiB of other memory were written after each millisecond. A third of the shards, with the hot one, applied each entry at once, and the others every 50 ms.
*Hot* is one instrument at 322,000 orders/s. All builds emitted the same events.

At first one change measured −7% and +4% in consecutive rounds. The builds now take their memory in alternating slabs, create their engines in turn and alternate every 20 ms of the log,
and the result is the trimmed mean of the slices' ratios. Two copies of one build then agreed within 1%. Separate processes still differ by 4%.

## Changes

Each figure is against the build that it was added to, one per round.

| Change | `open` | Hot | Kept |
|---|---|---|---|
| Only pools in frequent use are prefetched, and a pool is its own free list | −3.1, −2.1% | | Yes |
| Each request's count in `RowMeter` is loaded ahead | −1.8, −0.9% | | Yes |
| Imported fills, reprices and acknowledgements skip the withdrawal rules | −1.1, −1.5% | | Yes |
| Frontier samples and policy values in fields | −1.0, −0.2% | | Yes |
| One `WorkSignal` instead of 20 objects that have no work | About −1.5%: deleting those checks gained 2.4 and 2.9%, and the signal 1.4 and 0.9 points less | | Yes |
| One bounds check per run of varints | +0.4, +0.5% | −3.2% | Yes |
| A book's first weighted posting is remembered | −0.3, −0.5% | −3.2% | Yes |
| Prefetching a deep book's ancestors, an order's firm and its row in the request table | −1.2, −1.6% | −3.6% | Yes |
| An acknowledgement skips the queues that it cannot concern | −2.2, −1.9% | | Yes |
| Four more values in fields, and pools prefetched from 2 lookups | Only the last was timed alone: −1.5, −0.2% | | Yes |
| **All of these** | **−9.1, −8.5, −9.4%**: leaders −11%, followers −5% | **−14.5, −15.7%** | |
| Prefetching the id range of an imported request, which replacement sites need | −3.3, −3.6% | | Yes |
| Followers every 200 ms instead of 50, in separate processes | Followers −14, −21% | | Yes |
| A follower's events join the history as ranges | Not timed alone | | Yes |
| Loading all 764 lines of an engine's objects before an entry | +1.4, +3.9% | | No |
| Loading 300 selected lines; or the first lines of 187 objects | −2.2, −2.0%; −0.9, −0.8% | | No: it needs reflection or a list of objects |
| Loading the tables' directories before an entry | +0.3, −0.4% | | No |
| Another pass for a root's later entries and the best tradable posting | +0.8, +0.2% | | No |
| Resolving an id range's row once | +1.5, +0.5% | | No |
| A short path for an order that the best posting's share covers, which is 29% of orders | −0.6, −1.5, +0.1% | | No |
| No loop unrolling, strip mining or range check elimination; the default inlining limits | Within the 4% between processes | | No |

The parallel collector was again about 10% faster than ZGC, and [its pauses](jvm-options.md) still exclude it. The price of the rarer batches is that a new leader first applies up to 200 ms
of entries, or one batch of 32 KiB, for each shard. That was not measured.

Recording the other sites' request ids arrived at the same time. With its prefetch it cost 4 to 5%, which is half of the gain above.

**Wrong guesses.** We expected the cold objects to be removable by loading them together, as the rows are. But a line in flight still costs 10 to 20 ns on this host, and the processor already overlaps
some of those misses. Only not touching a line pays. We also expected cheaper varints to matter, and they do only where the caches are warm.

## In the cluster

These are alternating runs of 20 s on the Zen 3 VM: 1a72a622 without the changes, and with them. Only the two runs with a steal under 0.5 cores are valid. No run had a violation.

| | Without | With | Without | With | Without | With |
|---|---|---|---|---|---|---|
| Steal, cores | 1.06 | 0.20 | 0.02 | 4.86 | 5.38 | 4.77 |
| Shard loops, µs per request | 40.5 | 40.0 | 39.5 | 37.0 | 38.7 | 39.2 |
| Apply threads | 10.1 | 11.8 | 14.4 | 7.5 | 5.4 | 5.4 |
| Fill p50, ms | 6.6 | 4.2 | 3.8 | 15.2 | 17.6 | 13.6 |
| Fill p99, ms | 23.0 | 24.2 | 12.3 | 387 | 113 | 41.6 |
| Local fills | 98.82% | 98.81% | 98.82% | 98.86% | 98.81% | 98.82% |
| False refusals | 0.07% | 0.07% | 0.08% | 0.29% | 0.10% | 0.10% |

Between the valid runs the apply threads saved 2.6 µs, and the shard loops nothing, because a loop spends freed time on smaller batches. No gain in latency is shown: the valid run with the changes has the worse p99,
and its slowest fills spent most of their time between the gateway and the client.

## One hot instrument

A venue of 1,500,000 requests/s needs the hot shard to sustain 322,000 orders/s with a third of its time to spare. **Its leader does not.** In one valid run of
`bench --instruments 1 --connections 72 --rate 322000 --duration 15s` at 45e2ef5b on the Zen 5 VM, the busiest shard loop was 93% busy, 7.3% of the central book's quantity was refused,
and the fill p50 was 102 ms. The busiest apply thread was 46% busy, so the followers do. The leader takes 2.1 µs per request, and the engine alone takes 0.9 in the replay. Moving it to a thread of its own was not built.
