# Raft first, then a budget of entries

Since 0.7.0 the budget is a time slice, and covers followers only if their thread is starved; see [loop-scheduling.md](loop-scheduling.md).

## Problem

End-to-end latency on this host varies severalfold between minutes, so earlier comparisons between runs showed nothing. This time a
temporary build recorded histograms of each stage in shared memory, and variants were switched every second within one run.

At 130,000 orders/s on a quiet host, a request took 2.9 ms from gateway to gateway at p50, of which 2.15 lay between a leader's
proposal and its application. A commit took 0.55 ms. The rest was waiting for shard loop iterations, which an order does five times. Weighted
by time, they lasted 0.5 ms at p50 and up to 6 ms at p99. The suspects were:

- Every 4 ms, the imports of all 21 shards that a node leads commit together, and were applied before any acknowledgement was sent.
- A late round of followers grew its slices up to 48 KiB.
- The hot shard's followers passed their 512 KiB limit between rounds, and then applied whole batches at once.

## Decision

`ApplyScheduler` runs after Raft's messages have been sent. It applies the entries that a client awaits, sends their answers, and gives
what is left of a byte budget to imports and then to followers. The budget follows the backlog, not the clock.

Gateway to gateway, in ms. The budget was the backlog divided by the given number. The second run shared the host with other work.

| Variant | 150,000 orders/s: p50 | p90 | p99 | 120,000 orders/s: p50 | p90 |
|---|---|---|---|---|---|
| Leaders apply as they commit | 4.2 | 10.2 | 17.5 | 5.0 | 15.4 |
| 64 | 5.6 | 13.7 | 22.1 | | |
| 128 | 3.8 | 7.7 | 13.3 | | |
| 256 | 3.5 | 7.8 | 15.1 | 3.3 | 9.0 |
| 512 | | | | 3.2 | 8.9 |

A smaller budget is better, but a new leader must apply its backlog first. The final rule is quadratic: it equals 512 at a backlog of
2 MiB. With it, and the hot followers inside the budget, one quiet run at 120,000 orders/s had 1.95, 3.05 and 4.95 ms. Those two last
changes were not measured apart.

[An earlier attempt](deferred-apply.md#slices-rounds-and-leaders) at two phases showed no gain. It had a fixed slice and no priority for
awaited entries.

## Tried beside it

| Change | Result | Outcome |
|---|---|---|
| Sessions take their home node in rotation, not at random | A site's gateways differed by up to 22% in requests, and now by 1 to 3% | Kept |
| The standby is a random other node, not the next | Before, one pause moved 729 sessions to one node, which then had 56% of the site's requests | Kept |
| `SubscriberTable`: arrays instead of a hash map of lists | Report lookup fell from about 3.5% of a gateway's samples to 2.5%, one profile each | Kept |
| The generator's warm-up polls, as the measured run does | Not measured alone; that path used to start interpreted at the open | Kept |
| Shipping every 8 ms instead of 4 | Proposal to application, p99: 7.4 to 6.3 ms and 21.7 to 19.5 | Dropped: confirmations already miss their target |
| Deferring all of a dealer's fills on a late gateway | Median one-second p99 42.5 to 39.2, 14.3 to 18.3, 31.5 to 27.7 | No gain |
| Calling only the services that observe events | 28 to 31 ns per applied byte either way | No gain |
| The JVM's default inlining; the parallel collector | 27 to 32 ns per byte on all nodes, three nodes per variant. The collector paused for up to 300 ms | No gain |
| No uncommon traps (`PerMethodTrapLimit=0`) | The same engine speed; two of the three gateways had 10 ms iterations | Worse |
| Checkpoints up to 500 ms apart instead of 100 | Median one-second p99 8 to 12 against 10 to 17, three pairs; but the difference was there before the first checkpoint | No gain shown |

## What remains

On a quiet host, most seconds at 150,000 orders/s had a p99 of 2.6 to 4.7 ms. The shard loops are then about 88% busy, over half of the time
in the engine. When other tenants slow the engine from 28 to 37 ns per byte they saturate, and the p99 is 30 to 160 ms.

A 180-byte `send` on loopback costs 6 µs in C with four hot connections on one CPU, 8 µs with 1,000, and 8 to 10 µs between CPUs. So the
guess that cache misses between cores (280 ns each) make sockets slow was wrong, and placing clients beside their gateway would not help.
Reno instead of BBR saves 3% of that call; edge-triggered epoll and fixed buffer sizes save nothing.

Those were exploratory runs, stopped before their check. The release's five checked runs of 60 s had p99s of 14 to 18 ms. Three alternating
runs of 20 s had 41, 12 and 25 ms, where 0.2.0 had had 29, 20 and 33 on another occasion; the two releases were never run alternately.

Three runs with a node killed at the peak had p99s of 0.6 to 4.5 s, against 0.3 s in one run of 0.2.0. Two of them were on a contended host, but the
worst was not. A larger backlog at the new leaders is one suspect, beside saturated gateways and the later start of overload shedding.
An unchecked alternating comparison of that kill met a contended host, and only one of three pairs finished in time. Its worst second had a p99
of 3,113 ms with 0.2.0 and 203 ms with 0.3.0. So both releases can collapse, and which is better is not known.
