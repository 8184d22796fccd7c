# A busy shard loop is paced by its log

Since 0.7.1 there are no rounds, because they [cost latency](../measurements/switched-scheduling.md). The WAN tick and the imports' own entries remain.

## Problem

At the peak the nine shard loops took 40 µs per request and were 90% busy, and at 20,000 orders/s still 80%. A loop proposed, acknowledged, submitted its log
and answered at independent times, and paid for each. On a 32-vCPU Zen 3 VM a socket write costs it about 25 µs, a log submission 40, and a sleep 20.

Counts per request at 150,000 orders/s: 0.44 entries with requests, 2.0 Raft messages, 0.155 writes to the site's other shard loops, 0.119 to its gateways, 0.109 to other sites,
and 0.063 log writes. Entries without requests were under a tenth of all, because imports already shared the orders' entries. In a profile of a saturated loop the engines
took 44%, their listeners 8%, sockets, TLS and the log's submission 19%, and Raft 9%.

## Options

A temporary build changed its variant in all nodes every 0.5 s, so that all variants met the same host. Each run of `open` lasted 26 s. *Latency* is that of a fill from
gateway to gateway, about 1 ms less than a client sees, as the median over a variant's five periods. The follower's backlog carries over from one period to the next.

| Variant | What it adds |
|---|---|
| WAN tick | A busy loop writes to each node of another site at most once per 4 ms (`WanFlushes`). All variants below have it |
| Rounds | The loop proposes when its log completes a write, sends entries and acknowledgements in one packet, and starts the next write at once. It sleeps on the log alone, without epoll |
| Aligned rounds | Each packet has a round number, and the write waits up to 300 or 600 µs for the peers' packets of that round |
| Lazy follower | One follower gets a shard's entries every 10 ms, and at once if a commit takes 1.5 ms |

| 150,000 orders/s, no steal | Shard loops, µs per request | Idle cores | Mean latency, ms | Over 5 ms | Writes per 1,000 requests: peers, gateways, sites, log |
|---|---|---|---|---|---|
| Before | 41.6 | 3.4 | 3.40 | 9.8% | 155, 119, 109, 63 |
| WAN tick | 38.8 | 3.2 | 3.24 | 8.7% | 162, 121, 50, 64 |
| **Rounds** | 37.5 | 4.3 | 3.18 | 3.0% | 116, 97, 50, 52 |
| Aligned, 300 µs, waiting in epoll | 38.2 | 3.9 | 3.14 | 4.5% | 93, 85, 50, 44 |
| Aligned, 300 µs | 36.3 | 4.1 | 3.42 | 6.5% | 90, 80, 50, 45 |
| Aligned, 600 µs | 36.3 | 4.5 | 3.51 | 6.9% | 80, 77, 50, 37 |
| Aligned, 300 µs, and the lazy follower | 36.9 | 3.8 | 3.33 | 5.0% | 108, 108, 49, 47 |
| Aligned, 300 µs, and gateways that send 3 instead of 8 times per round trip | 35.4 | 4.0 | 3.82 | 14.9% | 92, 81, 50, 45 |
| Aligned, at least 1.3 ms apart | 36.4 | 4.5 | 4.18 | 20.6% | 92, 72, 50, 28 |

| The other runs: µs per request; mean latency | Before | WAN tick | Rounds | Aligned, 300 µs | With the lazy follower |
|---|---|---|---|---|---|
| 150,000 orders/s, 0.5 cores of steal | 40.2; 5.47 | 40.0; 4.89 | 37.8; 4.42 | 37.6; 4.86 | 38.5; 5.43 |
| 120,000 | 48.9; 2.40 | 48.8; 2.35 | 43.3; 2.90 | 42.3; 2.80 | 43.0; 2.65 |
| 120,000, again | 49.0; 2.89 | 48.7; 2.63 | 43.1; 3.04 | 42.8; 3.11 | 43.8; 3.04 |
| 20,000 | 264; 1.33 | 263; 1.30 | 209; 1.78 | 198; 1.64 | 202; 1.75 |

Three runs on a development machine with 1 to 9 cores of steal gave counts, and no usable times.

## Choice

Rounds without alignment (`CommitRounds`). They had the shortest tail at the peak in these runs, and need no message and no wait for a peer. Below the peak they trade
0.15 to 0.5 ms for CPU time, so they run only above 4 MB/s of log records, about a quarter of the peak. They need one shard loop per node and `log_io_uring`.

The measured variant slept on the log when a peer's round number was current, which without alignment was chance. The chosen one sleeps on it once the
previous round's requests are answered, so an acknowledgement that a client awaits always wakes the loop.

**Imports have entries of their own.** They are two thirds of a leader's events and arrive in bursts of about 400 µs, and the answers to an entry's orders waited for them.
They now follow in entries of at most 4 KiB, which the loop applies after it has sent the answers. That makes about 0.07 more entries per request, in the same messages.

**A busy node ships a quiet shard every 20 ms instead of 12, and its shards on different ticks.** They shared a tick per receiving node, which saved writes before the WAN tick
and delivered seven shards' imports at once. In virtual time, `IMPORTED` events fell from 0.116 to 0.086 per request. The price is staleness: a reprice or cancel reaches the other sites
4 ms later on average, and confirmations took 3 ms longer at the median and 6 at p99. That comparison also switched rounds on. False refusals and local fills were not compared.

## Result

Four more switched runs of 27 s, with about eight periods per variant. All variants have the WAN tick. Each cell lists three runs at 150,000 orders/s, with 0.15, 0.2 and 0.0 cores of steal, and then one at 120,000.

| Variant | Shard loops, µs per request | Idle cores | Mean latency, ms | Over 4 ms, % |
|---|---|---|---|---|
| No rounds, imports in the requests' entries | 40.1, 39.4, 39.4; 48.5 | 4.1, 4.0, 4.4; 6.8 | 2.86, 3.28, 2.48; 1.95 | 9.8, 20.7, 2.7; 0.3 |
| Rounds | 37.7, 38.0, 37.3; 44.0 | 4.5, 4.6, 5.1; 7.7 | 3.23, 3.32, 2.65; 2.25 | 17.2, 20.8, 3.7; 0.3 |
| And imports in their own entries | 38.0, 38.5, 37.5; 44.0 | 4.3, 4.3, 4.8; 7.6 | 2.87, 3.37, 2.65; 2.18 | 7.3, 20.9, 3.2; 0.5 |
| **And shipping every 20 ms, spread** (chosen) | 38.4, 37.9, 36.2; 44.0 | 4.7, 4.6, 5.1; 8.1 | 2.94, 3.08, 2.40; 2.10 | 9.5, 12.6, 1.5; 0.3 |
| And always sleeping on the log | 33.9, 34.5, 34.0; 38.2 | 5.2, 5.0, 5.7; 9.0 | 3.30, 4.06, 2.98; 2.77 | 16.3, 43.9, 7.7; 3.8 |

The gain at the peak is 1.5 to 3.2 µs per request and 0.6 idle cores, at about the same mean latency and with a shorter tail. The aim was 8 µs and loops that are 70% busy, and **it is missed**:
the busiest loop is 88 to 94% busy. Iterations over 1 ms take under 2% of a loop's time in these variants. The whole runs, as mixtures of all variants, had a fill p99 of 7.9, 10.4, 7.8 and 5.7 ms.

Always sleeping on the log saves another 2 to 6 µs for 0.4 to 1.0 ms, so it is not used. Of a loop's 37 µs, about 17 are the engines with their listeners and the answers' writes. The
rest is spread over system calls and cache misses on per-shard objects. The flight recorder's samples take 1.5%.

## Wrong guesses

- **That alignment would save a third of the latency,** because an entry would never wait for a follower's write in progress. The wait for the slowest of three nodes
  took as long: 0.33 ms of a round of 1.07 ms, with a timeout in half of the rounds. A round is bound by CPU time and its variance, not by the disk.
- **That a lazy follower would save 2 µs.** It removed 15% of the Raft messages, but a loop then had to answer after each peer's packet, which cost a third more writes to the gateways.
- **That the hot shard's leader is the bottleneck.** Placement had already made it the least busy of its site: 91 to 95%, against 97 to 98% for the nodes that follow that shard.
- The WAN tick halved the writes between sites, and its gain in CPU time was 0.1 to 0.3 µs in three runs and 2.8 in one. I expected 2.5.
