# Loops spin on CPUs of their own

Since 0.5.0 a node assigns its CPUs by itself, and spins only while it is busy; see [pacing.md](../decisions/pacing.md).
Since 0.7.0 it [never spins](../decisions/loop-scheduling.md).

## Problem

With blocking loops, nine nodes and the generator on an otherwise idle 32-vCPU VM had a fill p99 of 30 to 130 ms at
50,000 orders/s, with 7 cores idle. The generator's own timer was up to 57 ms late at p99 while its threads were a third
busy and never waited in a run queue. The delay is in waking a blocked thread on this VM; its exact cause was not found.

## What was tried

Workload `open`. Settings were switched during a run, every 3 s. Figures are the worst site's fill latency in ms: the
p50, and the range of one-second p99s. Each row is one or two phases of one run, so only large differences mean much.

| Change | Rate | p50 | p99 |
|---|---|---|---|
| Blocking loops | 50,000 | 4.2 to 4.7 | 32 to 68 |
| At least 600 µs per shard iteration and 300 µs per gateway iteration | 50,000 | 5.5 | 58 to 108 |
| Two shard loops per node | 50,000 | 12 to 18 | 83 to 152 |
| Two gateway loops per node (one: 77 to 85; 147 to 236) | 150,000 | 94 to 127 | 191 to 419 |
| Pinning alone (without: 8.8; 46 to 55, on an earlier build) | 50,000 | 8.2 | 74 to 106 |
| A `SCHED_IDLE` spinner on every CPU, so that none halts | 50,000 | 102 to 157 | 267 to 650 |
| Blocking, G1 with huge pages | 50,000 | 2.9 | 57 to 109 |
| The same run with pinning and spinning | 50,000 | 1.8 | 6.6 to 8.3 |
| Pinning and spinning, ZGC, no other thread on the loops' CPUs | 50,000 | 1.8 to 2.1 | 3.8 to 7.3 |
| The same, shipping every 8 ms in four phases, cancels included | 50,000 | 1.7 | 3.1 to 4.6 |

The last row was not adopted: the gain is within the variation, and confirmations are already near their 90 ms target.

## Two mistakes

- The first runs blamed host steal, which was real (up to 8 cores) but was not the cause: the stalls stayed in runs with
  none.
- In the first pinned runs the shard loops lost 5 to 13% of their CPU. Their background threads started with the first
  task, from the loop, and so inherited its CPU. They now start with the node.

## Decision

`loop_cpus` pins each shard and gateway loop, and only a pinned loop spins, while it has over 1,000 inputs a second.
It is off by default because only the operator knows which CPUs are free; `bench` sets it. The price is that CPU time
per request no longer measures work: use `--shared-cpus` for that.

It does not help at 150,000 orders/s, where the machine is saturated: shard loops take 8.5 cores, gateways 7.8, the
generator 7.9 and history writing 1.4.

## One site

Single runs of 9 to 12 s with 8 connections, while other work used 8 to 22 of the 32 cores. They chose the loop counts of the
Aeron comparison.

| Orders/s | Shard + gateway loops | Fill p50 | p99 | Note |
|---|---|---|---|---|
| 300,000 | 4 + 3, pinned | 8.1 | 2,163 | 26% refused. Three CPUs were left for all log writers, compilers and history |
| 300,000 | 4 + 3, blocking | 8.3 | 135 | |
| 300,000 | 5 + 1, pinned | 2.8 | 55 | |
| 150,000 | 3 + 1, pinned | 2.9 | 25 | |
| 100,000 | 2 + 1, pinned | 1.25 | 5.2 | |

## The host decides

At 100,000 orders/s one build gave one-second p99s of 2 to 3 ms in one minute and 10 to 30 ms in another, with little steal in
either. When 30 vCPUs ran the same arithmetic loop, six were 1.3 to 1.7 times slower, and in the cluster one gateway saturated
on 28% fewer writes than another handled. The worst of 26 loops sets the p99, so holding 5 ms needs that much headroom.

Giving the log writers two CPUs of their own, with or without a spinner to keep those awake, changed nothing.

At 150,000 orders/s the limit then moved twice. The gateways of the hot site saturated first (fill p99 24 ms), until deferred writes
yielded further. Next was the generator, 5 ms late at p99 (21 ms). With a ninth CPU, taken from the background threads, it was 0.2 ms
late (8 ms). Each is one run, so the host may explain part of each step.

### Changes without a measurement of their own

Each was made beside others, so its gain is unknown.

| Change | Evidence of the problem |
|---|---|
| A long iteration counts as several inputs in `SpinPolicy` | Busy gateway loops spent 16% of their time in the blocking path |
| The log writer and the link emulator ask for a 100 µs time slice | None direct: they share CPUs with compression and compilers |
| Only C2 runs at low priority | None direct: a deoptimized loop interprets until C1 has run |
| A polling client pauses between polls | 17% of the generator's time was in `epoll_wait`, on cores that vCPUs share |
| Huge pages for `malloc` | BoringSSL's own state took 9 to 12% of a gateway or generator loop |
| Load is smoothed over 5 s instead of 20 | One shard loop per site saturated while the others had room |
| Local nodes have a 1 GiB log instead of 512 MiB | Checkpoints took 0.7 cores at the peak; afterwards 0.6, with twice the postings |
| A follower is ready up to 10,000 entries behind instead of 1,000 | Healthy nodes flapped to "not ready" with longer follower rounds |

A storm of overlapping pauses of 100 to 400 ms on all nine nodes, for 4 s at 100,000 orders/s, broke no promise. Its fill p99 was
4.7 s, although no shard stalled for more than 0.74 s; the cause was not found.

## Where a commit's time goes

A trace of the scheduler and the block layer at 130,000 orders/s: the device took 0.10 ms for a write and 0.06 ms for a flush at p50, but a
commit took 0.55 ms. The writers spent 37% of their time in a run queue, mostly behind each other.

The tail comes from the VM's host. Nine C writers beside threads that only spin; commit p99 weighted by time, in ms, three runs of 0.75 s:

| Spinning vCPUs | Writers on five CPUs | Writers on the CPU of the disk's interrupts, kept awake |
|---|---|---|
| 0 | 1.0, 1.9, 4.0 | 0.9, 0.8, 0.7 |
| 22 | 3.5, 3.4, 3.5 | 1.3, 1.3, 1.0 |
| 27 | 2.2, 4.3, 3.1 | 2.8, 1.7, 1.2 |
| 31 | | 6.0, 4.5, 7.9 |

The cluster and its generator keep 30 vCPUs busy. Variants in the cluster, switched every second; proposal to application at p50 and p99:

| Variant | Without | With | Outcome |
|---|---|---|---|
| All writers alone on one CPU, noisy host | 3.75, 12.3 | 4.85, 14.1 | Worse |
| The same, kept awake by a spinner | 2.15, 6.15 | 2.35, 5.55 | No gain |
| `SCHED_IDLE` for background threads | 1.50, 8.25 | 1.55, 8.50 | No gain |
| Each writer pinned to one of two CPUs that run nothing else | 1.50, 8.25 | 1.35, 7.20 | Kept, as `log_writer_cpus` |
| The same, second run | 3.95, 16.4 | 3.70, 15.4 | |
| The same, third run | 2.55, 7.45 | 2.75, 9.35 | |

In all three, the commit itself was 0.05 ms faster at p50. On a noisy host, a spinner that kept those two CPUs awake halved the commit's p50 (0.95 to
0.45 ms), but proposal to application went from 6.4 and 16.3 to 5.0 and 16.7, so it was dropped.
