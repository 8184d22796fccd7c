# Where the time goes

The main job is `open` at 150,000 orders/s (210,500 requests/s) on one host: nine nodes, the link emulator and the generator on
32 virtual CPUs of an AMD EPYC (Zen 3) and one disk. No larger test bed was used. Each run is

```sh
./mulberry bench --output-directory out --duration 20s --seed SEED
./mulberry probe --directory out --duration 12s
```

The figures come from `report.json`. The [flight recorder](../decisions/flight-recorder.md) supplies the stages and causes.
The job is a stream of single requests, so the tables give the typical one and the slowest 1%, not phases.

## The limit

`probe` loads the host like the cluster, without the product: 27 pinned loops that are 70% busy and only read the clock, and nine logs
that each write and sync 12 KiB every 400 µs. It then replays orders that need no CPU time over the recorded gaps and writes, through a
generator, a gateway, a leader and two of three logs. That latency is the host's.

| Probe, in the minute after a run with a steal of | 0.04 cores | 0.23 | 1.20 |
|---|---|---|---|
| Order without a log, p99 | 0.06 ms | 0.23 | 0.33 |
| Order with the logs, p50 / p99 / p99.9 | 0.69 / 1.22 / 1.67 ms | 0.81 / 1.89 / 2.88 | 0.91 / 2.40 / 5.35 |
| Orders over 5 ms | 0.00% | 0.01% | 0.11% |

The limit of the CPU time is the host itself: 32 CPUs are 152 µs per request, and 114 µs with a quarter idle.

## Before the speed work of 0.7.0

This is f65b1c6c with the recorder added. Its loops spin. The third run is invalid.

| | Limit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Steal, cores | | 0.03 | 0.44 | 0.78 |
| Fill p50, ms | 0.7 to 0.9 | 3.27 | 5.28 | 6.01 |
| Fill p99, ms | 1.2 to 2.4 | 18.9 | 29.5 | 140.8 |
| Fills over 5 ms | 0 to 0.1% | 13% | 52% | 57% |
| **The host's CPU time, µs per request** | 152 | | | |
| Computing: user time, including 13 to 17 of spinning | | 97 | 96 | 96 |
| Sending: kernel time, nearly all in sockets | | 49 | 51 | 51 |
| Idle, which includes waiting for the disk | | 4 | 3 | 3 |
| Shard loops, user + kernel; the busiest one's busy share | | 34 + 9; 95% | 35 + 8; 95% | 35 + 7; 95% |
| Gateway loops | | 24 + 19; 75% | 24 + 19; 79% | 24 + 19; 76% |
| Generator loops, with their spinning | | 27 + 17 | 26 + 18 | 25 + 18 |
| Apply threads | | 8 | 9 | 8 |
| **The typical request, ms** | | | | |
| Generator lag, p50 | 0 | 0.02 | 0.03 | 0.04 |
| Wait for the proposal, mean | 0 | 0.38 | 0.63 | 0.70 |
| Commit and apply, mean | 0.7 to 0.9 | 1.86 | 3.13 | 3.55 |
| Of that on disk: one log write, mean | | 0.55 | 0.88 | 0.99 |
| Sockets, gateway and feed: the rest of the p50 | 0 | 1.0 | 1.5 | 1.7 |
| **The slowest 1%, mean ms** | | 26.3 | 31.6 | 149 |
| Generator lag | | 6.4 | 0.9 | 15.1 |
| To the gateway | | 0.3 | 1.8 | 26.0 |
| To the proposal | | 0.4 | 2.7 | 14.5 |
| Commit and apply | | 3.5 | 17.0 | 22.6 |
| To the report | | 0.1 | 1.4 | 43.7 |
| To the client | | 0.8 | 5.0 | 21.0 |
| Not divided, because the gateway has no record | | 14.8 | 2.8 | 6.5 |
| **Why fills took over 5 ms: the main cause** | | | | |
| The leader's loop was computing in a long iteration | | 61% | 60% | 58% |
| The generator's loop was | | 24% | 5% | 8% |
| The gateway's loop was | | 4% | 12% | 11% |
| A follower's loop was | | 1% | 3% | 2% |
| A log write | | 5% | 14% | 12% |
| Unattributed | | 1.8% | 4.8% | 5.3% |

The typical fill is four to seven times the limit, and the p99 over ten times. The machines were busy, not waiting: the slow fills
queued behind other work on a loop that had no idle time. Steal decided only the slowest fills of run 3, where 40% of their time was
the host's. The rings of entries had wrapped, so the first 8 to 14 s of each run have causes but few stages.

## During the speed work

"Early" has loops that sleep and followers on the apply thread. Its generator took every request for a resend, which cost it about 5 µs.
"Late" is main an hour later; two of its columns also have the loop priority that is described below. **Every late run is invalid**, because the host was contended. They show what
steal does, not what the changes gained. Three more runs are left out of the table: an early one with a steal of 1.20 and a p99 of 40.6 ms, and late ones with 2.44 and 113 ms, and 10.3 and 358 ms.

| | Early 1 | Early 2 | Late, priority | Late, priority | Late |
|---|---|---|---|---|---|
| Steal, cores | 0.04 | 0.23 | 5.71 | 7.81 | 8.11 |
| Limit: the probe's p50 / p99, ms | 0.69 / 1.22 | 0.81 / 1.89 | 1.73 / 5.57 | 1.21 / 3.69 | |
| Fill p50 / p99, ms | 4.03 / 11.2 | 4.93 / 12.6 | 27.5 / 145 | 38.3 / 147 | 42.9 / 153 |
| Fills over 5 ms | 20% | 41% | 90% | 99% | 99% |
| Computing / sending / idle, µs per request | 82 / 57 / 10 | 83 / 56 / 10 | 69 / 46 / 15 | 67 / 44 / 13 | 65 / 45 / 12 |
| The busiest shard loop / gateway loop | 90 / 80% | 93 / 80% | 87 / 72% | 86 / 69% | 83 / 71% |
| Typical: proposal wait / commit / log write, mean ms | 0.44 / 2.01 / 0.55 | 0.64 / 2.53 / 0.65 | 1.55 / 6.43 / 1.58 | 2.60 / 10.3 / 2.70 | 2.77 / 10.8 / 2.77 |
| **The slowest 1%, mean ms** | 21.7 | 15.8 | 157 | 150 | 162 |
| Generator lag and the way to the gateway | 6.7 | 0.5 | 52 | 40 | 58 |
| To the proposal | 1.8 | 1.8 | 17 | 13 | 13 |
| Commit and apply | 5.7 | 6.4 | 33 | 41 | 27 |
| To the report and the client | 1.2 | 0.9 | 52 | 54 | 62 |
| Not divided | 6.3 | 6.2 | 2 | 2 | 2 |
| **Main cause of the fills over 5 ms** | | | | | |
| The leader / gateway / generator was computing | 82 / 8 / 2% | 73 / 9 / 1% | 45 / 9 / 21% | 30 / 12 / 31% | 30 / 11 / 31% |
| The host | under 1% | under 1% | 19% | 24% | 25% |
| A log write | 2% | 4% | 2% | 1% | 1% |
| Unattributed | 1.7% | 6.5% | 0.0% | 0.0% | 0.0% |

What stands in the way is CPU time. With little steal the host alone leaves at most 0.01% of orders over 5 ms, and the hot leader's loop causes three quarters of ours, in iterations
of 2 to 7 ms. With steal the loops get less CPU time, fall behind, and the backlog then appears as computing too.

**The first second** had a p99 of 12 to 66 ms in the six runs before these late ones, against 6 to 20 ms in most other seconds. The worst values came with the run-queue stalls below.
In one late run with a log of deoptimizations, nine nodes discarded 14 compiled methods in that second and then about 3 per second, and had no safepoint.
The 24 to 39 elections of each run were all planned leadership transfers. A transfer's wait would appear as `stage:to_proposal`, which was never among the main causes.

## Runs of 60 s

Commit 8225b8c9 ran alternately with release 0.6.0 (15a22d83), in this order. All six runs are valid, and none had a violation, an unanswered request or an
overload refusal. **The new build is slower at the median and at p99, although it leaves more of the host idle.**

| | 0.6.0 | New | 0.6.0 | New | 0.6.0 | New |
|---|---|---|---|---|---|---|
| Seed | 26662 | 20543 | 21275 | 31880 | 4851 | 29394 |
| Steal, cores | 0.16 | 0.38 | 0.22 | 0.04 | 0.02 | 0.02 |
| Fill p50, ms | 3.64 | 5.55 | 4.35 | 4.32 | 2.94 | 4.16 |
| Fill p99 | 20.8 | 23.7 | 18.6 | 23.1 | 10.8 | 34.8 |
| Fill p99.9 | 78 | 42 | 46 | 45 | 43 | 110 |
| First response p99 | 20.6 | 23.3 | 18.8 | 22.1 | 10.5 | 32.8 |
| Confirmed p99 | 247 | 249 | 251 | 244 | 244 | 247 |
| Cores of the nodes + the generator | 20.9 + 9.4 | 19.6 + 7.8 | 21.0 + 9.5 | 19.7 + 7.6 | 20.8 + 9.5 | 19.7 + 7.6 |
| Disk / WAN bytes per request | 1,116 / 98 | 1,430 / 141 | 1,089 / 98 | 1,486 / 142 | 1,159 / 99 | 1,487 / 142 |
| False refusals | 0.055% | 0.047% | 0.060% | 0.035% | 0.055% | 0.047% |

The loads differ in one respect: the new generator sends the client library's 64-bit request ids, and that of 0.6.0 counts from 1. That probably explains the
additional bytes. Its share of the latency was not measured; `--schedule-ids` would show it.

| The new build | Limit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| The host's CPU time, µs per request | 114, with a quarter idle | 135 | 134 | 134 |
| Idle | 25% | 11.1% | 11.7% | 11.6% |
| Shard loops, user + kernel; the busiest | | 32.5 + 7.8; 92% | 31.2 + 8.7; 90% | 31.2 + 8.5; 88% |
| Apply threads | | 10.1 + 1.3 | 11.7 + 1.6 | 12.2 + 1.6 |
| Gateway loops | [15 to 16](socket-floor.md) in the kernel | 16.2 + 17.8; 73% | 15.4 + 18.0; 72% | 15.3 + 18.1; 71% |
| Generator loops | 15 to 16 in the kernel | 16.5 + 18.4; 82% | 15.4 + 18.2; 79% | 15.5 + 18.2; 80% |
| Time in iterations over 1 ms, shard / gateway loops | 0.5 / 0.2% | 11.6 / 7.5% | 4.3 / 4.4% | 3.6 / 4.0% |
| Time in log writes over 1.5 ms | 0.3% | 21.6% | 8.8% | 8.7% |
| The slowest 1%: mean ms in the commit, of the total | | 19 of 28 | 22 of 30 | 40 of 51 |
| Fills over 5 ms: the leader / the gateway computing | | 70 / 10% | 64 / 12% | 63 / 10% |
| Fills over 5 ms: a log write | | 8% | 17% | 20% |

Two things stand in the way, and runs of 20 s show only the first:

- **Most seconds have a p99 of 6 to 15 ms,** because the hot leader's loop is about 90% busy. Changes that gained 27 to 40% in their own benchmarks took only
  2 to 5 µs from a role here.
- **The p99 of the whole run is set by 6 to 10 consecutive seconds of 15 to 131 ms,** from second 24, 34 and 36, in which single log writes took 13 to 83 ms.
  The checkpoint round, which starts when half of the log is full, is the suspect; that was not confirmed. The run of 0.6.0 with no steal had one second of 63 ms at 43 s.
  A probe of the bare disk beside 90 MB/s of paced overwrites had no such stalls, but it synced no background file, and created none.

## After the second round of speed work

Commit c5c2ae50 has [evenly spaced checkpoints](../decisions/checkpoint-schedule.md), [commit rounds](../decisions/commit-rounds.md), [compact TLS records](../decisions/tls-records.md),
[a cheaper engine](engine-in-the-cluster.md) and the venue's controls, unused. It ran for 60 s alternately with release 0.6.0, in this order. No run had a violation or an overload refusal.
**It needs less CPU time than before, but its p99 is still worse than that of 0.6.0.**

| | 0.6.0 | New (invalid) | 0.6.0 | New | 0.6.0 | New |
|---|---|---|---|---|---|---|
| Seed | 27369 | 9261 | 4066 | 7772 | 17744 | 23857 |
| Steal, cores | 0.03 | 2.95 | 0.04 | 0.03 | 0.09 | 0.15 |
| Fill p50, ms | 2.86 | 4.73 | 3.07 | 3.28 | 3.11 | 3.77 |
| Fill p99 | 8.6 | 64.0 | 9.7 | 16.5 | 11.1 | 36.8 |
| First response p99 | 8.6 | 62.3 | 9.9 | 16.2 | 11.1 | 34.9 |
| Confirmed p99 | 246 | 286 | 245 | 249 | 245 | 253 |
| Cores of the nodes + the generator | 20.6 + 9.5 | 17.7 + 6.7 | 20.6 + 9.5 | 17.8 + 6.3 | 20.7 + 9.5 | 18.6 + 7.0 |
| Disk / WAN bytes per request | 1,164 / 99 | 1,259 / 116 | 1,147 / 99 | 1,343 / 117 | 1,142 / 99 | 1,315 / 116 |
| Local fills; false refusals, % | 98.87; 0.057 | 98.82; 0.053 | 98.89; 0.060 | 98.79; 0.039 | 98.87; 0.050 | 98.79; 0.042 |

| The two valid runs | Limit | 7772 | 23857 |
|---|---|---|---|
| The host's CPU time, µs per request; idle | 114; 25% | 120; 21.0% | 127; 16.8% |
| Shard loops, user + kernel; the busiest | | 27.6 + 8.2; 79% | 30.7 + 7.3; 88% |
| Apply threads | | 12.1 + 1.8 | 11.4 + 1.7 |
| Gateway loops | 15 to 16 in the kernel | 11.4 + 17.9; 62% | 12.4 + 18.5; 66% |
| Generator loops | 15 to 16 in the kernel | 11.3 + 16.8; 67% | 13.2 + 18.2; 73% |
| Time in iterations over 1 ms, shard / gateway loops | 0.5 / 0.2% | 0.3 / 1.3% | 1.4 / 2.2% |
| Time in log writes over 1.5 ms | 0.3% | 8.5% | 8.5% |
| The slowest 1%: mean ms in the commit, of the total | | 18 of 22 | 37 of 44 |
| Fills over 5 ms: a log write / the leader computing | | 60 / 25% | 36 / 42% |

**Slow log writes set the p99.** Both valid runs had them for 7 or 8 seconds from second 38 or 40, with a one-second p99 of up to 37 and 76 ms. Most other seconds had 5 to 10 ms. So spacing the
checkpoints did not remove these stalls. Release 0.6.0, which writes 14% fewer bytes, had none of that size. The probe was not run beside these runs; in its earlier ones the host alone gave 1.2 to 1.9 ms.

Runs of 30 s end before those seconds. These are of e9c4ba66 with the shipping tick of 20 ms, in this order:

| Run | Steal | Host, µs per request | Fill p50 | p99 | Overloaded | Longest stall, ms |
|---|---|---|---|---|---|---|
| `open` | 0.22 | 128.2 | 4.27 | 11.5 | 0 | 33 |
| `--venue-controls` | 0.09 | 133.5 | 5.70 | 477 | 40,432 | 173 |
| a2 killed at 15 s and restarted at 25 s | 0.25 | 126.2 | 5.58 | 56.5 | 3 | 365 |
| `open` | 0.01 | 122.9 | 3.25 | 6.9 | 0 | 35 |
| `--venue-controls` | 0.01 | 128.1 | 4.23 | 309 | 26,524 | 206 |
| The same kill at 100,000 orders/s | 0.03 | 159.4 | 2.93 | 15.6 | 0 | 78 |

The controls add 4.2% to the host's CPU time and 5 to 6.5% to the useful time, but saturated loops understate that. Their p99 comes from the first two to four seconds, in which the leaders were computing; the refusals
probably do too. The cause was [code that the warm-up never compiled](venue-controls.md). The kills predate [a fix of the election](../bugs/nodes/late-append-postpones-election.md).

## The stalls

**Another thread on a loop's CPU: 25 to 101 ms.** In five of the first six runs, one generator loop had repeated stalls in its run queue, a multiple of about 1.04 s apart.
In one of them a shard loop had them too. Most fell into the first four seconds. This VM's kernel runs a memory monitor, `kdamond`, which on the development
machine woke about once a second, always on the same CPU, and ran for up to 11 ms. A pinned loop cannot move away, and with equal weights gets half of its CPU. A loop
that is 94% busy then falls behind for the whole time. The period fits, but the thread was not identified on the benchmark's host; `kernel_thread_cores` was added for that,
and in the late runs did not show it. Giving pinned loops nice −20 and the shortest time slice was tried and dropped: two of three runs with it still had run-queue stalls of 62 to 72 ms.

**The end of the warm-up: 0.9 to 3.2 s.** In a run with 6 cores of steal, all nine nodes reached `max_warm_up_seconds` and reported ready. Their throwaway
clusters went on, now confined to the four shared CPUs, and stopped up to 42 s later. The two nodes whose warm-up ended 1.6 and 5.9 s after the open had
their gateways `blocked` for 1.6 and 3.2 s, from 0.9 and 1.0 s. The recorder does not name the lock. The warm-up now stops trading at two thirds of its limit.
The stall of 1.1 s in release 0.6.0 had this size and no fault either, but its logs are gone, so it may have had another cause.
