# How a node's threads are scheduled

Since 0.7.1 a busy shard loop spins briefly, the gateway's tick is fixed, and followers have [several threads](apply-thread-pool.md); see [the measurements](../measurements/switched-scheduling.md).

Unless stated, figures are from `open` at 150,000 orders/s on an otherwise idle 32-vCPU Zen 3 VM. That host is slow: the cluster and its generator
take 90% of it, and one sleep with its wake-up costs 20 to 25 µs of CPU time. Latencies are the worst site's fill latency in ms.
*Switched* means that a temporary build changed a constant in all nodes every second within one run. Such a row gives the medians of the one-second p50
and p99, over 4 to 8 seconds, so a p99 that differs by a third means nothing.

## Loops do not spin

In release 0.6.0 a pinned loop polled epoll while its node was busy. On a Xeon VM the gateway loops spun for 15 µs per request and the
shard loops for 0.8, so the host had 2.4 idle cores and CPU time said nothing about work. A prototype without spinning in the gateways and the
generator had 8.0 idle cores at the same p50. In it, a sleep until a tick of 100 µs cost a gateway 3 µs per request less than blocking in epoll.

Shard loops now block. A gateway loop sleeps on a timer while its mean wait in epoll is under 33 µs (`InputCoalescer`), and blocks otherwise, so a quiet
node adds no delay. The setting `batch_interval_micros`, which did the same for every loop at every load, is gone.

## Followers apply on their own thread

Followers applied in [rounds](deferred-apply.md) on the shard loop, which was 95% busy. Their work is 2.6 cores, and the four shared CPUs have about two to spare.
Most idle time is on the loops' CPUs, in gaps of 100 µs, which only a thread that yields to the loop at once can use.

**`SCHED_IDLE` alone is not safe.** A C probe ran a loop with exponential work times beside such a thread on one CPU, on Linux 7.3 with a 4 ms tick. The table gives the share
of the time for which that thread ran although the loop was runnable, as one run of 1.5 s each. The idle thread worked for 2 ms and then slept for 5.

| Loop's mean work; sleep, µs | Without a yield | `sched_yield` every 20 µs |
|---|---|---|
| 60; 60 | 0.27% | 0.01% |
| 400; 30 | 0.86% | 0.11% |
| 2,000; 30 | 4.39% | 0.07% |

The scheduler sometimes picks the idle thread, which then keeps the CPU until the next tick. With a yield it keeps it for one step. Two earlier probes that measured the
loop's own gaps showed only the host's noise.

| Question | Choice | Rejected |
|---|---|---|
| Where does the thread run? | As `SCHED_IDLE` on all CPUs of the node, yielding after each 2 KiB. A node without dedicated CPUs keeps normal priority | `SCHED_IDLE` there too: any other program would starve it |
| How does an election get the engine? | The loop revokes the batch between two steps. If the step does not end in 200 µs, the loop moves the thread to its own CPU and blocks | Waiting for the batch, which [stalled loops into elections](pacing.md#what-we-learnt) |
| Who works when the thread gets no time? | The loop, after 500 ms or above a backlog of 768 KiB | A second thread of normal priority: the starved one must run to hand over to it |
| How does the loop learn of a completion? | It polls, at least every 500 µs | A wake-up: a thread that is preempted inside Netty's would suppress all others |
| Is it optional? | No. `background_apply` is gone, and the simulator has an apply thread that is preempted and starved | Two designs to test |

| Build, 20 s unless stated | p50 | p99 | Shard loops' time in iterations over 1 ms |
|---|---|---|---|
| Rounds (370b6200) | 6.5 (0.98 cores of steal), 4.1 | 27.2, 15.3 | 7.6%, 3.7% |
| The thread (357d0a1b); the last two were switched runs of 34 and 44 s | 4.5, 4.3, 5.1 | 14.9, 13.5, 16.5 | 13.5%, 16.0%, 21.0% |
| With shorter slices and new intervals (below); the second was a switched run of 44 s with a disk stall of 38 ms | 3.7, 4.5 | 7.6, 21.1 | 1.7%, 6.7% |
| The same at 110,000 orders/s, switched, 44 s | 2.8 | 5.8 | 0.4% |

**The thread alone gained nothing on this host.** It got 8 to 10 of the about 14 µs per request that it needs, so the loops took the rest back. Their slice was as long as
the rest of the iteration from a backlog of 1 MiB, which doubled the iterations. That share now falls with the square of the backlog, and is a ninth at 1 MiB. A hot shard's
awaited entries are applied in steps of 8 KiB instead of 32. The third row has these two changes, the new intervals and other work on the gateways and Raft, and none was measured alone.

Six of the nine nodes, presumably the followers of the hot shard, still apply 1.3 to 2.5 MB/s on their loops at the peak, and about 0.5 at 110,000 orders/s. At 20,000 no loop applies any.

| The thread's CPUs, switched | p50 | p99 | Its cores |
|---|---|---|---|
| The node's loops' and the shared ones | 4.5 | 13.5 | 2.1 |
| The loops' only | 4.1 | 15.8 | 1.0 |
| The shared ones only | 4.5 | 13.5 | 1.8 |
| The gateway loop's and the shared ones | 4.4 | 11.8 | 2.0 |

Two later runs showed no difference either, so the thread keeps the largest set. The layout of the 32 CPUs stays too. The generator's nine loops take 7.6 cores, the shard loops 8.3
and the gateway loops 7.5, so no group can give up a CPU.

## Intervals

A gateway sent at most every 250 µs and a shard loop proposed at most every 500, both times the number of peers over two. Sixteen nodes thus proposed every 3.75 ms.

| Switched, on 357d0a1b | p50 | p99 | Idle cores |
|---|---|---|---|
| Gateway 250, proposals 500, log 400 µs | 5.1 | 19.1 | 2.2 |
| Gateway 500 | 5.3 | 17.1 | 2.4 |
| Proposals 1,000 | 5.3 | 14.8 | 2.4 |
| Log 800 | 5.6 | 20.7 | 2.4 |
| Shard iterations at least 250 apart | 5.5 | 18.6 | 2.5 |
| The first three together, and a gateway tick of 200 | 5.7 | 16.3 | 2.8 |
| 100, 250 and 100 | 5.2 | 19.7 | 2.2 |
| At 20,000 orders/s: 250, 500 and 400 | 1.79 | 2.7 | 12.4 |
| 100, 250 and 100 | 1.63 | 2.5 | 12.2 |
| No intervals | 1.51 | 2.4 | 12.3 |

Fixed intervals save almost no CPU time: a saturated loop batches by itself, and an entry of a quiet shard holds one command either way. They do cost latency. So they are gone, and
`Pacer` keeps only its rule of a fraction of the round trip. The number of peers counts only above a round trip of 4 ms, where [packets are the limit](../measurements/scale-out.md).
That was tested in unit tests and the simulator, and not on a site of sixteen machines.

**Wrong guess: that proposals should wait for the log.** A busy loop held them until its log completed a write, for at most 1 ms. New entries cannot be written earlier, and they
would share their packets with the acknowledgements. We expected 3 µs per request at the same latency.

| Switched: p50, p99, cores of the shard loops | 20,000 orders/s | 110,000 | 150,000 |
|---|---|---|---|
| The fixed intervals | 1.74, 2.6, 7.1 | 2.73, 4.4, 8.2 | 4.36, 12.7, 8.5 |
| The round trip only (chosen) | 1.53, 2.3, 7.5 | 2.80, 4.4, 8.4 | 4.39, 10.6, 8.5 |
| The round trip and the log | 1.84, 2.8, 6.7 | 2.95, 4.7, 8.0 | 4.54, 13.3, 8.5 |

It saved 0.4 to 0.8 cores below the peak and nothing at it, for 0.15 to 0.3 ms. A log interval of 100 or 150 µs changed nothing, because a write takes 0.42 to 0.55 ms here.

**The gateway's tick** grows from 100 to 400 µs with the work per iteration. An echo server in C saved 5 µs per request that way, but switched, the gateway loops saved only 0.2 to 0.3 cores, or 1.5 µs.
Their mean period was still about 220 µs, probably because timers and messages from the node's shard loop ended the sleep. They no longer do. That last change is not measured: the only run with it
was on a host that withheld 3.6 cores. `SenderThread` now starts at 24 reads in an iteration instead of 16, since a longer tick collects more.

## What stands in the way

- **The peak:** 73% of the fills over 5 ms wait for a leader that is computing. Shard loops take 40 µs per request here, a quarter of it in the kernel. Scheduling cannot remove that.
- **1.5 ms at 20,000 orders/s:** the p99 is 2.3. The log's own p99 is 1 ms, and the shard loops are 80% busy, with 9,000 iterations a second and 260 µs per request. Their cost is per entry and per wake-up.
- **`bursty`:** p50 5.4 and p99 27.6 in one run of 15 s. The generator's own lag had a p99 of 7.2, and it caused 57% of the slow fills.
- **`quotes`,** at its default of 1,500,000 requests/s: the generator fell 10 s behind, and the p50 was 3.6 s. The run reported 148,020 violations, whose kinds were not kept.
- **A failover at the peak** was not measured against the rounds. A follower of the hot shard can be 1 MiB or more behind on this host, and a new leader applies that first.
