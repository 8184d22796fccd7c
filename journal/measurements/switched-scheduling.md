# Waiting and scheduling at the peak, one change at a time

Release 0.7.0 had a worse fill latency at 150,000 orders/s than 0.6.0. Its loops slept, coalesced and worked in rounds to leave a quarter of the host idle, which is no longer an aim.

## Method

A temporary build read its options from a shared file. During one run of `open`, a script drew each option independently, every 0.5 s, or every 2 to 3 s for those that move a backlog.
The generator logged the fill latency's percentiles over all sites every 100 ms. A robust regression of their logarithms on the options and on a trend in time gives each option's own
effect, with its standard error. An option that the build ignored came out at −6% ± 4, so a single figure of that size means nothing.

The method hides costs that arrive later. An option that takes time from the apply threads builds a backlog, which other periods pay for. So the tables also give cores.

| Run | Host | Seconds used | Steal | Median p50; p99 of the periods, ms | Notes |
|---|---|---|---|---|---|
| 1 | Zen 5 | 60 | 0.1 to 3, invalid | 3.95; 12.2 | Before [the pool of apply threads](../decisions/apply-thread-pool.md) |
| 2 | Zen 5 | 29 | 0.12 | 3.54; 12.6 | With the pool. Other work ran before and after these seconds |
| 3 | Zen 5 | 58 | 0.04 | 2.13; 6.3 | From here on, eight generator CPUs and five shared ones |
| 4 | Zen 5 | 58 | 0.12 | 2.35; 6.0 | |
| 5 | Zen 3 | 88 | 0.03 | 4.68; 15.8 | The whole run had a p99 of 70 ms |
| 6 | Zen 3 | 88 | 0.01 | 3.30; 6.2 | The whole run had 147 ms |

A seventh run, on the Zen 3, had 2.9 cores of steal and a p50 of 20 ms, and is left out. In it, stopping the apply threads on the gateways' CPUs lowered the latency by 40%, so that work may
attract steal on a contended host.

## Results

Each cell is the change of the p50 and of the p99 in percent. Standard errors are 2 to 7 for the p50, and 5 to 19 for the p99.

| Option | Run 1 | 2 | 3 | 4 | 5 | 6 | Cores | Outcome |
|---|---|---|---|---|---|---|---|---|
| No [commit rounds](../decisions/commit-rounds.md) | −13, −1 | −16, −1 | −10, −1 | −13, −11 | −4, +1 | −2, +5 | Shard loops +0.2 to 0.75 | **Removed** |
| Rounds that do not ignore input | −5, +4 | −5, +3 | | | | | +0 to 0.2 | |
| The gateway's tick is 100 µs, not up to 400 | −11, −9 | −15, −6 | −17, −12 | −11, −6 | −4, −1 | −11, −6 | Gateways +0.6 to 0.9 | **Chosen** |
| Up to 200 µs | | −2, +19 | −12, −2 | −3, +4 | −3, −2 | −2, +2 | +0.3 to 0.4 | |
| No tick: the gateway blocks in epoll | | −6, +18 | | | | | +1.2; apply threads −0.4 | Worse than 100 µs |
| The shard loop polls for 300 µs, and has no apply thread on its CPU | −12, −6 | −5, −7 | −6, +6 | −5, 0 | −7, −10 | −3, −5 | Shard loops +0.4 to 0.9; apply threads −0.15 | **Chosen** |
| It blocks, without that apply thread | | +6, +10 | +3, +14 | +3, +8 | 0, −3 | +4, +3 | | |
| The generator's tick is 120 µs, not 240 to 270 | −1, −6 | −3, −11 | −8, +4 | −6, +2 | −6, −8 | −4, −1 | Generator +0.3 to 0.5 | **Chosen,** as 100 µs |
| The gateway's pacer waits 50 µs at most | +1, −6 | −7, −3 | −1, +3 | 0, −1 | −2, +2 | −1, +3 | +0.1 | No gain |
| The shard's pacer waits 100 µs at most | −2, +5 | −2, −4 | | | | | | No gain |
| Log writes 100 µs apart, not 400 | | −6, +4 | −1, 0 | +2, +5 | 0, +4 | +1, 0 | | No gain |
| Answers in slices of 1,500 µs; of 120 | +6, −4 | 0, −1 | | | | | | No gain |
| Strictly pinned loops | | −3, −2 | −2, −1 | −1, −1 | −1, −1 | +1, +2 | | No gain. In run 3 it had all five run-queue stalls over 20 ms |
| A further apply thread on a generator's CPU | | | +2, +7 | +10, +28 | +4, +2 | −5, −13 | Apply threads +0.2 to 0.6 | No gain |
| No yield on the shared CPUs | | | +1, +7 | −3, −1 | +1, −1 | −4, −1 | −0.1 | No gain |

The generator's tick is part of the measurement, not of the product: it removes about 0.15 ms that 0.7.0's figures include. The generator of 0.6.0 had no tick.

**The generator gives up a CPU.** In run 2 the nodes' CPUs were 3 to 11% idle, and the generator's nine were 36% idle. It now gets a quarter of the host, which is eight, and the nodes share five. That could not
be switched within a run. The six followers of the hot shard took back 117 to 132 MB each in run 2, which includes its disturbed seconds, and 3 to 10 MB in runs 3 and 4. On the slower host they still took back 38 to 178 MB in 90 s.

**Linking `sched_setaffinity` once.** The 27 threads of `PreferredCpu` took 0.16 cores of the shared CPUs, three quarters of it outside the kernel, because each call built a method handle.

## All chosen options together

One checked run of 60 s each, on the Zen 5 with seed 11. Neither refused an order. The second also has the smaller log and other work on the engine.

| | Steal | Fill p50 | p99 of sites a, b, c | Fills over 5 ms | Busiest shard loop | Idle | Log writes; disk bytes per request |
|---|---|---|---|---|---|---|---|
| Before | 0.13 | 3.83 | 14.7, 12.5, 14.1 | 2,097,312 | 90% | 19% | 0.054; 1,314 |
| After | 0.08 | 1.68 | 5.7, 4.7, 9.3 | 179,559 | 80% | 13% | 0.088; 1,597 |

| Mean, ms | Wait for the proposal | Commit and apply | One log write | Shard iteration | Gateway iteration | Gateway to gateway |
|---|---|---|---|---|---|---|
| Before | 0.44 | 1.87 | 0.48 | 0.22 | 0.23 | 3.33 |
| After | 0.10 | 0.93 | 0.38 | 0.05 | 0.09 | 1.43 |

Without rounds a node writes its log more often, and pads more blocks. That is a cost on a disk that limits operations or bytes.

At a low rate the spin costs CPU time. One node with its own CPUs served 2,000 orders/s for 15 s, once with each build, while other work shared the host. It took 1.0 cores, against 0.5 with 0.7.0. The p50 was 0.66 ms
against 0.85, and the p99 5.8 against 4.5. Nine nodes were not run at a low rate or with `bursty`.

## What remains

- **The hot shard's leader at the open.** In the last run, site c's began with 28 leaderships, gave up about one a second, and had 14 at the end. It spent 56 to 77% of its first 10 s in iterations over 0.5 ms, against
  1 to 8% at the other sites, and caused over half of the fills over 5 ms. Placement weighs applied bytes and smooths them over 5 s. Whether the weight or the smoothing is at fault was not found.
- **The first second** still has a p99 of 12 to 27 ms on the faster host. In its first 30 ms, six of nine gateways waited 7 to 13 ms in a run queue, perhaps because Linux had moved the idle loops to the shared CPUs.
- **The log.** In runs 3 and 4, writes of over 2 ms took 2.4 and 4.9% of the time, and loop stalls of that length under 1%. The longest writes, of 27 to 80 ms, hit all nine nodes at once. Both runs predate the [smaller log](../decisions/log-size.md).
- **The VM's memory monitor.** A system-wide profile identifies the thread that [earlier runs](../decisions/preferred-cpu.md) did not. `kdamond` runs for 6 to 14 ms every 0.5 s, on a kernel without preemption. In 8 of 48 such
  runs it had the disk's interrupt CPU, where it delays every log. Stalls of 30 to 130 ms in a loop's run queue have a matching period, but were not in the profile.
- **The slower host has no CPU to spare.** Its followers need about 4 cores, and 2.7 to 3.8 were idle, most of them the generator's and the interrupt CPU.

**Wrong guesses.**

- That a long gateway tick costs little, because [an earlier comparison](../decisions/loop-scheduling.md) found no cost in longer intervals. It compared medians of eight seconds each, which hide 15%.
- That deoptimization makes the first 25 s slow. A log showed 72 traps in the first two seconds over all ten processes, and few later. Those seconds had 1 to 3 cores of steal in run 1. In run 2, the previous benchmark
  was still freeing its memory, which this VM returns to its host.
