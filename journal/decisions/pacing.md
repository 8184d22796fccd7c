# The order path: a pipeline, pacing and idle time

Since 0.7.0 no loop spins, and no interval is fixed; see [loop-scheduling.md](loop-scheduling.md).

## Problem

Release 0.4.0 missed the 5 ms at 150,000 orders/s, and needed hand-assigned CPUs to come near it. Nothing showed where a run's time
went. The shard loop therefore first became a `Pipeline` with a histogram per stage, and `bench` began to report those, each kind
of thread's CPU time and run-queue time, and steal.

Every run below is `open` on an otherwise idle 32-vCPU VM, 15 or 20 s unless stated, and **one run per row**. The host's speed varied by
half between runs, even with little steal, so only large differences mean anything. Most rows change several things, and the gain of
each change alone is not known. † marks an invalid run, with over 0.5 cores of steal. Latencies are fill latencies in ms.

## Attempts at 150,000 orders/s

| Variant | Steal | p50 | p99 |
|---|---|---|---|
| 0.4.0, pinned and spinning; the first run had a contended host | | 31, 2.2, 4.3 | 148, 31, 12 |
| The pipeline alone, pinned | 2.3† | 30 | 93 |
| The pipeline alone, unpinned | 0.00 | 5.2 | 43 |
| **Paced** (proposals 500 µs apart), unpinned, off the interrupt CPU, two gateway loops, followers on a `SCHED_IDLE` thread | 0.05 | 27 | 223 |
| The same with 800 µs, and commits 400 µs apart | 0.01 | 17 | 170 |
| Also 100 µs time slices | 0.01 | 26 | 193 |
| Paced, two gateway loops, followers on the loop | 0.01 | 13 | 106 |
| Paced, one gateway loop | 0.02 | 6.8 | 56 |
| **Pinned** and spinning, sender thread, seven generator threads | 0.01 | 6.5 | 31 |
| The same without the sender, eight generator threads | 0.02 | 7.2 | 60 |
| Without the sender, followers on a `SCHED_IDLE` thread | 0.33 | 11 | 137 |
| Pinned and blocking | 0.01 | 13 | 96 |
| Pinned, `SCHED_IDLE` followers on any CPU; two variants | 1.9†, 11† | 27, 343 | 588, 2,756 |
| **Load pressure** (below); six variants on a contended host | 2.1 to 3.4† | 74 to 227 | 667 to 3,432 |
| Load pressure, spinning; and blocking | 0.45; 0.01 | 7.5; 6.0 | 31; 38 |
| Load pressure, `SCHED_IDLE` followers; two variants | 0.32, 0.01 | 7.8, 5.7 | 86, 55 |
| **Followers in idle time,** overflowing to a thread after 120 ms; nine generator threads | 0.72† | 9.7 | 110 |
| The same with the JVM's default inlining limits | 0.22 | 4.1 | 153 |
| Overflow after 60 ms, eight generator threads | 0.01 | 2.6 | 10.5 |
| The same for 60 s, with a longer warm-up | 1.4† | 8.5 | 55 |
| The same without leadership transfers | 0.45 | 8.5 | 24 |
| The same without uncommon traps | 0.11 | 4.3 | 17 |
| Log writer thread, on two machines | 0.31, 0.01 | 5.0, 2.6 | 31, 13.7 |
| **The log on io_uring,** alternately with that row | 0.28, 0.01 | 4.2, 3.0 | 22, 12.2 |
| io_uring, 600 µs, no sender | 0.02 | 2.6 | 9.6 |

Three of the invalid runs answered cancels over 5 s late, and so did a run on a machine that builds had saturated. No run broke another
promise in the examples that the checker listed, except that this last one also left its sites unavailable.

## What we learnt

- **A wake-up costs this VM 25 to 30 µs,** and its scheduler packs threads onto few CPUs. With 28,000 requests/s and half of the
  CPUs idle, 18 unpinned gateway loops waited 1.7 cores' worth in run queues. We had planned to stop pinning and spinning, and
  could not. A node now pins its loops by itself, and they spin only while its busiest thread is over 65% busy.
- **Pacing saved far less than expected.** At 20,000 orders/s the nodes used 12.8 cores before and 13.9 after. Their p99 fell from 76
  to 3.8 ms, but leaving the interrupt CPU explains that. On a slow network pacing is decisive ([scale-out.md](../measurements/scale-out.md)).
- **A pacer must not follow its own queue.** A flood raised the gateway's round trip, hence its interval, hence the round trip.
  Only commands of a short queue are sampled now.
- **`SCHED_IDLE` starves a thread that others wait for.** Such a follower thread ran for 1.2 cores and waited for 7, and loops that
  took a batch back stalled into elections. At nice 10 the same wait still cost over 100 ms after a heal, so a loop now never waits for
  a follower's running batch.
- **Followers are best applied in the loop's idle time,** in 1 KiB steps, with only the excess on a thread. Always on the loop, the
  steps grew to a millisecond; always on the thread, the few shared CPUs saturated.
- **Load pressure** trades confirmations for fills. A busy node lets a confirmation wait up to 150 ms for its session's next answer,
  ships a quiet shard every 12 ms, and staggers imports. TCP segments per request fell from 4.2 to 3.3, and the confirmations' p99 rose
  from about 160 to 245 ms. It also engages briefly at 20,000 orders/s, where it is not needed: the busy share of a loop with small
  batches overstates its load.

## A heal

The catch-up started at eight times real time and never fell below 1.5. It now starts from the node's idle time, and slows to 1.1
while any thread is over 80% busy. A busy sender paces its backlog, and placement ignores the load of a catch-up. With site b cut off
for 60 s at the peak, before the sender's pacing: p99 19.8 ms, 300 ms in the heal's second, nothing refused, and two unplanned
elections. [Performance](../../docs/internals/performance.md#other-workloads-and-faults) has the final runs.

A restarted node's state transfer was unpaced too. After a kill and restart, spacing its reads (together with the sender's fix in
[gateway-capacity.md](../measurements/gateway-capacity.md)) took one run from a p99 of 505 ms and 80,506 refusals to 82 ms and none.

## Result

60 s, seeds 101 to 103, alternately: a p99 of 33, 23 and 113 ms for 0.4.0 with assigned CPUs, and of 11.9, 7.3 and 17.8 ms for 166151da.
The shard loops are still up to 95% busy, and applying entries takes about 7 cores.

Two 15 s runs of 6fe7f934 gave 50† and 9.8 ms. The baseline, cbd09f9, ran only once, with the 60 s cut: a p50 of 56 and a p99 of 622 ms.
Three other runs of that comparison were skipped, because the host withheld 1.7 to 2.9 cores before they began.

Below the peak, an earlier build gave 3.8 ms at 75,000 orders/s, and 4.9 ms at 110,000 (5.6 with proposals 400 µs apart). The final build
gave 12 and 15 ms on the other VM, whose loops took about twice as long per iteration at the time. A regression is not ruled out.

Half an hour later, f5124868 gave 5.7 ms at 75,000 orders/s on that VM, and 3.25 ms in the demo.

Backlog pages of 64 KiB on every node failed `CatchUpTest`: a site that had fallen behind could not close the gap. Only a busy node uses
them now, and no test covers that gap under load pressure.

## Not built

- **A few Raft groups for 64 shards.** Raft is 8% of a shard loop in a profile, and applying is 58%. The change needs a format migration.
- **The book-centric ledger** ([engine-speed.md](../measurements/engine-speed.md)). It was built later, with the changes of [tail-latency.md](../measurements/tail-latency.md).
- The measurements, each alone, of `sched_setattr`, the compiler's priority and `log_writer_cpus`.
