# The speed of release 0.7.1

Every run is `open` at 150,000 orders/s for 60 s, unless stated, with nine nodes, the link emulator and the generator on one 32-vCPU AMD EPYC VM. Over 0.5 cores of steal makes a run invalid (†).
The job is a stream of single requests, so the tables give the typical one and the slowest 1%. No run had a violation.

## Where the time went, before and after

One run each on a Zen 5, with seed 11. The limit of the latency is [the probe's](where-the-time-goes.md#the-limit), and that of the CPU time is the floor estimated for release 0.6.0.

| | Limit | Before (8b432b2c) | After (as of 3830ffe0) |
|---|---|---|---|
| Steal, cores | | 0.13 | 0.08 |
| Fill p50, ms | 0.7 to 0.9 | 3.83 | 1.68 |
| Fill p99 | 1.2 to 2.4 | 14.7 | 9.3 |
| Fills over 5 ms, of 8.7 million | | 2,097,312 | 179,559 |
| The host's CPU time, µs per request; idle | 64 | 123; 19% | 132; 13% |
| Of that, spinning and waking | 0 | 5.7 | 16.7 |
| Shard loops, computing + sending (user + kernel); the busiest | | 30.7 + 7.9; 90% | 29.0 + 14.0; 80% |
| Apply threads | | 10.7 + 1.3 | 13.3 + 1.7 |
| Gateway loops | | 11.6 + 17.7; 63% | 12.0 + 19.5; 64% |
| Generator loops | | 12.4 + 16.9; 70% | 11.6 + 17.4; 78% |
| Time in a shard loop's stalls over 1 ms; in log writes over 1.5 ms | 0.5%; 0.3% | 7.6%; 3.4% | 0.8%; 1.9% |
| The slowest 1%: mean ms in the commit, of the total | | 10.5 of 20.3 | 5.3 of 10.2 |
| Why fills took over 5 ms: the leader computing | | 79% | 56% |
| A log write | | 4% | 25% |
| The gateway computing | | 5% | 8% |

The machines were busy, so the first aim was less work on the shard loops. The profile was flat, and that gained little. Most of the gain came from shorter waits, and from moving the followers' work to idle CPU time.

## What each change gained

| Change | Its own gain | Entry |
|---|---|---|
| No commit rounds; a gateway tick of 100 µs; a polling shard loop | 2 to 16%, 4 to 17% and 3 to 12% of the p50 | [Scheduling](switched-scheduling.md) |
| Apply threads on the gateways' CPUs, and one more shared CPU | The loops took back a third of the followers' work, and now a few percent on the faster host | [The pool](../decisions/apply-thread-pool.md) |
| Prefetching a leader's engine objects | 7% of its apply time; the aim was a third | [Prefetching](../decisions/object-prefetching.md) |
| More inlining | 3 to 10% of the p50, in invalid runs | [Options](jvm-options.md#larger-units-again) |
| Half the log; suspended writeback | Not proven. A smaller log at best postpones the disk's stall | [The log's size](../decisions/log-size.md) |

**Not tried: Raft, the feed and shipping.** They take 2.0, 1.9 and 2.0 of a shard loop's 35 µs per request, and their largest method 0.3. The polls and lookups that could go add up to about 1.3 µs,
and [earlier such work](shard-loop-cpu.md#result) mostly moved the cache misses to the next object. The regression from 0.6.0 was not bisected by commit; its suspects were switched within runs instead.

## Runs on the way

Each block is one Zen 3 VM that ran nothing else, in the order of its runs. *Slow log* is the share of the time in log writes over 1.5 ms.

| Build | Steal | Fill p50 | p99 | Slow log, % | Refused | Worst second's p99 |
|---|---|---|---|---|---|---|
| 0.6.0† | 0.51 | 5.1 | 28 | | 0 | 108 |
| All changes but the spin, the rounds' removal and the suspended writeback† | 0.54 | 5.9 | 190 | 40 | 8,830 | 326 |
| The same | 0.37 | 3.8 | 16.8 | 15 | 0 | 60 |
| The same for 170 s† | 0.63 | 4.7 | 498 | 32 | 276,907 | 1,294 |
| The same† | 1.10 | 9.1 | 43 | 56 | 0 | 93 |

| Build | Steal | Fill p50 | p99 | Slow log, % | Refused | Worst second's p99 |
|---|---|---|---|---|---|---|
| 199a304d: all but the suspended writeback† | 1.41 | 6.5 | 630 | 49 | 112,886 | 750 |
| With it† | 1.31 | 7.8 | 38 | 51 | 1 | 110 |
| Without | 0.29 | 3.9 | 62 | 22 | 0 | 140 |
| With | 0.15 | 3.3 | 19.0 | 19 | 0 | 69 |
| Without | 0.02 | 2.7 | 10.9 | 2.8 | 0 | 71 |
| With | 0.01 | 2.6 | 11.0 | 3.3 | 0 | 56 |

Six more runs compared [JVM options](jvm-options.md#larger-units-again), and all were invalid. So was one profiled run of the starting commit on the Zen 5, with 2.0 cores of steal and a p99 of 369.

## Alternately with release 0.6.0

Commit 6a056515 on one Zen 3 VM, in this order. All runs are valid, and none refused an order. **The median p99 is 13.9 ms against 7.6, so the peak is still worse than that of 0.6.0.**
The new generator has one CPU less than that of 0.6.0, which the nodes get.

| | 0.6.0 | New | 0.6.0 | New | 0.6.0 | New |
|---|---|---|---|---|---|---|
| Seed | 80 | 81 | 82 | 83 | 84 | 85 |
| Steal | 0.01 | 0.01 | 0.00 | 0.01 | 0.01 | 0.01 |
| Fill p50 | 2.73 | 2.55 | 2.44 | 2.43 | 2.67 | 2.28 |
| **Fill p99** | 7.0 | **36.8** | 7.6 | **13.9** | 8.8 | **12.4** |
| The first second's p99; the worst second's | 10; 17 | 19; 163 | 10; 17 | 23; 51 | 13; 19 | 24; 47 |
| Disk bytes per request | 1,179 | 1,523 | 1,195 | 1,524 | 1,174 | 1,527 |
| Slow log, % | | 4.5 | | 5.5 | | 4.9 |
| The slowest 1%: mean ms in the commit | | 65 | | 15 | | 9 |
| Fills over 5 ms: a log write; the leader computing, % | | 54; 37 | | 63; 26 | | 62; 20 |

| The new build at lower rates, on the same VM | 100,000 | 100,000 | 75,000 | 75,000 |
|---|---|---|---|---|
| Steal | 0.02 | 0.01 | 0.01 | 0.01 |
| Fill p50; p99 | 1.78; 4.6 | 1.96; 7.7 | 1.46; 2.9 | 1.50; 5.6 |
| Slow log, % | 1.2 | 6.7 | 0.5 | 2.0 |

Three runs of 0e85f36e at 50,000 orders/s on another VM, with 0.01 to 0.07 cores of steal, had p50s of 1.4, 1.4 and 1.5 and p99s of 5.8, 2.6 and 2.9. **So no rate that was tried held 5 ms in three runs.**

## What stands in the way

- **Periods of slow log writes.** Most seconds of the new build have a p99 of 3 to 6 ms, which is no worse than 0.6.0's. But each run at the peak has 7 to 9 consecutive seconds of 8 to 163 ms, from second 39, 23 and 44.
  They also appear at the lower rates, and in none of these runs of 0.6.0. The probe, right after the sixth run, had a p99 of 4.7 ms with the disk and 0.05 without.
- **The likely cause is our own writing.** The build writes 29% more bytes than 0.6.0, and about 14% more than before this work, because more frequent log writes pad more blocks and the smaller log doubles the snapshots.
  Release 0.6.0 has the larger log and no such period, which contradicts the reason for the smaller one. Not yet alternated: `log_mib` of 1024 against 512, a longer interval between log writes, and a denser log and history.
  If the smaller log shows no gain, it should be undone.
- **The first second,** at 19 to 24 ms. It holds 1.7% of the fills, and the hot shard's leader [sheds its other shards slowly](switched-scheduling.md#what-remains).
