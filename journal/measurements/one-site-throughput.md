# One site at the highest rate

## Problem

The goal was a fill p99 under 5 ms at twice Aeron Cluster's highest such rate, over 8 connections. It is missed. Aeron holds
1,000,000 commands/s on the 32-vCPU VM (5.6 ms at 1,500,000). Mulberry was at the limit at 300,000 orders/s, and
held 500,000 in two runs after the second round below.

## Roofline

An order brings 0.4 dealer requests and 2.4 reports. With 8 connections, one dealer sends all of those requests and gets 1.4
of the reports, so two threads are serial limits.

| Resource | Cost under load | Saturates at, orders/s |
|---|---|---|
| The dealer's gateway loop | About 1 µs per message, 40% of it in the kernel | 550,000 to 750,000 |
| The hot shard's loop | 3.5 µs per request in small batches | About 700,000, if it leads nothing else |
| Disk | 58 bytes of log per request; a commit takes 0.3 to 0.4 ms | Above 1,000,000 |

Alone and with a warm cache, the gateway's logic takes 0.15 µs per order and 0.12 µs per report. It took about three times
that with 28 vCPUs busy. Shared physical cores are the likely cause; that was not confirmed.

## What was tried

End-to-end runs of one build vary more than most of these changes gain.

| Change | Its own result | Kept |
|---|---|---|
| [Recycled snapshot files](background-write-pacing.md) | Time in commits over 2 ms fell from 5% to 0.3% in a disk probe | Yes |
| Compression from direct buffers, with a reused context | Not measured alone. The library passes heap arrays in a critical call, which blocks safepoints | Yes |
| [Followers on a background thread](../decisions/deferred-apply.md) | Shard loops 20 points less busy; no gain in p99 | Yes |
| Report fields stored straight into the array | A fill's two reports: 348 ns before, 235 and 291 after | Yes |
| Varints a word at a time | Not measured alone | Yes |
| One buffer class for decoders | Removes a deoptimization of the Raft decoders at the first burst | Yes |
| Leaders balanced between loops | Before, a node's loops were 99, 73 and 16% busy. With 12 nodes and 4 loops, all leaders of a node started on one loop | Yes |
| The generator batches for 100 µs | Not measured alone. It had written one TLS record per order | Yes |
| At least 200 µs per iteration of a spinning loop | p99 at 500,000/s: 9.1, 29.7 and 66.4 ms, against 20.0, 17.8 and 43.6 without | No |

**Wrong guess: more loops.** With one loop of each role per node, an overloaded site filled 582,000 orders/s. With four shard
loops and two gateway loops it filled little more, because each loop's batches shrink and the site sends 400,000 to 800,000
TCP segments a second. `bench --sites 1` uses two of each.

## Second round

Every loop iteration, commit and generator delay over about 1.5 ms was logged with its time, and matched with the late orders.
From a profile at 500,000 orders/s:

| Work | Cores | At 2,000,000 orders/s |
|---|---|---|
| Engines of leaders, with the feed | 2.2 | 8.8 |
| Engines of followers | 2.6 | 10.4 |
| Gateway logic | 1.2 | 4.8 |
| History compression and log writers | 1.9 | Up to 7.6 |
| Kernel and TLS, mostly per batch | About 4 | At least 4 |

The goal would thus need more than this host without the generator. The hot shard comes first: its loop takes 3 to 4 µs per
request, two thirds of it in the engine, and 2,000,000 orders/s would leave it 1.2 µs. It starts to refuse near 800,000.

Each row is one run of 10 to 20 s per variant, and p99 is the median of the one-second values, in ms. Runs during which the
host took 13 to 17 of the 32 vCPUs away had p99s of 350 to 1,600 ms and are left out.

| Change | Its own result | Kept |
|---|---|---|
| The generator sizes each loop's response log for its accounts, and keeps its heap committed | Its stalls, of up to 26 ms, fell from about 4 to 1 per second and loop. The two were not measured apart | Yes |
| Four dealers instead of one | Gateways stop being a limit, but p99 at 500,000/s was 18 against 21: the hot shard is next | `--dealers` |
| Connections straight to the leaders | p99 at 600,000/s 7.0 against 11.7. At 300,000/s, 7.6 cores against 9.0 | In the comparison |
| Sleeping until 250 or 450 µs after an iteration's start | At 300,000/s, 10.9 and 9.2 cores against 13.6; p99 4.1 and 4.7 against 3.2 | `batch_interval_micros` |
| Six blocking shard loops instead of three | At 300,000/s, 17.8 cores against 13.6, and p99 6.5 against 3.2 | No |
| At least 100 or 150 µs per spinning iteration | A fifth to a third fewer segments, and no clear change in p99 | No |
| At least 700 µs per commit | p99 12.5 against 15.8, within the noise | No |
| A leader applies 6 KB per iteration | p99 35 against 16 | No |
| No paced writeback of history | p99 9.4 against 15.8, but it only postpones [a longer stall](background-write-pacing.md) | No |

Commits over 1.8 ms took 15% of a log writer's time in a run with snapshots, and 4% in one without. The comparison uses a 4 GiB
log, so its short runs end before the first snapshot. Aeron takes none either, but a long run would not hold these figures.

`aeron-comparison/compare` at commit e2fdf89, 10 s, 12 connections. The runs were not alternated: Aeron refused more than ten
sessions at first, and ran afterwards on another host. A third Mulberry round gave no result within 220 s, on a contended host.

| System | Rate | p50 | p99 | Cores |
|---|---|---|---|---|
| `mulberry-spin` | 500,000 | 1.1, 1.1 | 2.7, 2.7 | 22.4, 22.4 |
| `mulberry-block`, on a contended host | 300,000 | 2.4 | 44 | 8.8 |
| `aeron-spin`, beside other work | 1,000,000 | 3.2 | 10.0 | 19.6 |
| `aeron-backoff`, beside other work | 300,000 | 273 | 632 | 6.8 |

## What remains

The hot shard's loop and the shared disk. Placement needs several seconds to move the other leaders off that loop, and each
transfer can cost a gateway iterations of 5 to 12 ms, probably from deoptimization.
