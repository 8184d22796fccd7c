# What the tail at the peak is made of

## Problem

After [pacing](../decisions/pacing.md), `open` at 150,000 orders/s had a p99 of 6 to 18 ms, although most seconds were near 4. Stage histograms could not say
why, and whole runs could not compare two settings, because the host changed more between runs than any setting did.

## Method

Two throw-away tools answered that. Neither is in the repository.

- **A trace.** Every loop wrote its stage times, log writes and answers to shared memory, on one clock. Each fill over 5 ms was attributed to the
  longest event that overlapped it. `perf record -e sched:sched_switch -g` on the loops' CPUs showed what a loop waited for.
- **Alternation within a run.** A thread changed a constant every 300 ms in all nodes at once, and fills were grouped by the value in force.

Runs are on a 32-vCPU Zen 5 VM unless they say Zen 3. Its vCPUs share cores with other tenants: a register-only loop ran 1.7 times slower on
a quarter of them at any moment, with no steal reported.

## Causes

| Cause | Evidence | Change | Gain alone |
|---|---|---|---|
| Loops slept 3 to 11 ms on the JVM's compile queue lock and its condition variable, behind threads that had no CPU | Off-CPU stacks; about 120 deoptimizations in an open's first 11 s | The warm-up reaches the ring's wrap-around, contended counters and a node's death. Classes are preloaded, type speculation is off, the compiler keeps its priority, and idle compiler threads end | About 35 deoptimizations before a kill at 16 s. Latency not measured alone. Waits of 20 to 60 ms remain in the second of a kill or heal |
| The hot shard's leader saturated whenever its vCPU slowed | Iterations of 3 to 10 ms for 0.3 to 1 s, with every stage slower | [The ledger](engine-speed.md); followers skip four services' callbacks | The answer and apply stages and the apply thread fell from 5.5 to 4.4 cores |
| Proposals 800 µs apart | | 500 µs | p50 2.22 to 1.85, p90 3.34 to 2.80 |
| A long answer stage delayed the other leaders' commits | With a node down, a fill took four iterations | Slices of 300 µs | Fills over 5 ms with a node down: 3.7% unsliced; 2.2, 2.5 and 2.8% at 400, 200 and 100 µs |
| A faster engine lowered load pressure, which raised the gateways' writes | 3.8 to 4.2 segments per request | Pressure also follows the gateway loop's busy share | 3.8 to 3.9 segments |
| The hot shard got room only after 5 s | | A surge counts at once | Transfers begin at 0.6 to 1.2 s. Alone it made them oscillate, 55 in a run; with a decay of 60 s there were 16 |
| A thread on the interrupt CPU delays the kernel's flush workers by a 4 ms tick | A test thread there raised the log write's p99 from 1.35 to 4.2 ms | The generator's other threads leave that CPU | Not measured alone |
| Generator loops saturated on slow vCPUs | A quarter of the slow fills in one run | Nine loops instead of eight | Zen 3: from 0.3% of fills to 0.05% |

## What did not help

| Attempt | Result |
|---|---|
| Keeping the interrupt CPU awake with a `SCHED_IDLE` poller | Worse; see above |
| Proposals 300 µs apart | p50 2.06 against 2.08, p90 4.36 against 4.08 |
| Log writes 100 instead of 500 µs apart; 800 instead of 400 | p50 0.1 ms lower; 0.23 ms higher. They are now 400 µs apart |
| Gateway batches 100 µs apart | No change |
| Follower steps of 512 bytes; of 4 KiB | No change; p50 0.44 ms higher |
| No `SenderThread` on a healthy site | No change in p50 or p90. It stays for a site with a node down, where it was not measured alone |
| Shipping ticks of 24 instead of 12 ms | No change, on a contended Zen 3 |
| Reno instead of BBR | Not distinguishable from noise |
| No uncommon traps; background threads at normal priority | Not distinguishable from noise |

We had guessed that shared Raft groups would be needed. Raft and proposals are about a fifth of a shard loop, and they were not built. What is
left in the tail is mostly the disk, which all nine nodes share, so that a majority hides none of its stalls.

## Runs during this work

All are at 150,000 orders/s with tracing on, and several with `perf` too. † marks over 0.5 cores of steal.

| Build | Zen 5, fill p99 | Zen 3, fill p99 |
|---|---|---|
| 272da2e, with various settings | 6.9 (untraced), 6.3, 6.8, 26.8†, 12.3, 13.1, 22.3 | 17.6, 12.1, 5.4, 7.0, 6.4, 6.5 |
| The first ledger step and most changes above | 5.06, 7.7 | 14.7†, 27.2, 39.9, 13.9, 21.0 |
| Nearly final | 146, 8.9, 7.7, 7.8 | |
| With the 60 s cut: before; after; after, with a second cut | 14.5; 4.3; 5.1 | 49† |

In the run with 146, every process of the VM froze together for up to 50 ms, in steps of 100 ms, with 0.01 cores of steal. That pattern fits a CPU
quota on the host, which we could not confirm. It caused 307 unplanned elections, 50,534 refusals and a cancel of 1.07 s, and no violation. A short
run with a kill just before it had a stall of 634 ms. From then on the disk stopped for 35 ms every 10 s, also for a lone writer on the idle VM.

## Release 0.6.0 against 0.5.0

These are three alternating runs of each release on a single host, in their order, with
`--workload open --rate 150000 --duration 30s --seed 101`.

| Release | Cores withheld | Fill p50 | p99 | p99.9 | CPU per request, µs | False refusals |
|---|---|---|---|---|---|---|
| 0.5.0 (0a620b8) | 1.92 | 6.45 | 83 | 231 | 92.9 | 0.10% |
| 0.6.0 (f287ace) | 2.17 | 10.78 | 412 | 581 | 94.9 | 0.48% |
| 0.5.0 | 0.73 | 3.98 | 16.6 | 65 | 95.0 | 0.08% |
| 0.6.0 | 0.46 | 4.72 | 22.9 | 70 | 98.5 | 0.09% |
| 0.5.0 | 0.02 | 2.41 | 6.5 | 37 | 94.8 | 0.08% |
| 0.6.0 | 0.02 | 2.96 | 9.0 | 34 | 98.2 | 0.08% |

The first three runs are invalid, because the host withheld over 0.5 cores. The second left five requests unanswered. None had a violation.

## Result

**The target is still missed.** On the Zen 3 VM, d7cf8a7 had a p99 of 9.8, 12.7, 7.1, 7.0, 7.9 and 30† ms with seeds 401 to 406. Alternately with
0.4.0, with seeds 411 to 413, it had 44†, 7.2 and 9.2 against 87, 20 and 21. Release 0.4.0 reports no steal. On the Zen 5 VM it had 8.1 and 11.0.
