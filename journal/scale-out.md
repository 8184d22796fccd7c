# Scaling out on VMs

The goal was 1,500,000 requests/s with the 30% hot instrument. We reached about a quarter of that. Each figure is one run on
8-vCPU VMs whose traffic passes through user-space tunnels; `docs/performance.md` has the table.

**The network is limited by packets, not bytes.** At 150,000 orders/s on twelve nodes per site, most nodes sent about 5 MB/s,
but 60,000 to 110,000 TCP segments/s. A raw TCP round trip inside a site rose from 2 ms to between 9 and 21 ms, and an order
needs three. Loops batch only when their CPU is busy, so a slow network does not make them send less, and more nodes mean
smaller batches.

**A minimum of 2 ms between loop iterations** cut the median answer at 450,000 orders/s from between 40 and 70 ms to about
33 ms, and the probe's p99 from up to 83 ms to 22 ms. The hot shard still shed load, and the pause alone would break 5 ms on a
fast network, so it was not kept. Pacing each connection by its measured round trip is the untried version.

**Wrong guess: that the hot shard was limited by matching.** At 450,000 orders/s nearly all its orders were refused. A profile
showed 35 to 50% of its loop answering the benchmark's own quota queries: nine generators each listed every posting of the hot
instrument twice a second, and paging made that quadratic. Paging is now linear, and the final runs sampled no quota.

**What remains** is that one thread applies the hot shard's events from all three sites and writes to every gateway loop of its
own. Placement empties that thread of other leaderships, but from six nodes on it is the limit, and more nodes do not move it.
Clients that send straight to the shard leader were not built.

**An accident that found a hazard.** A script bootstrapped new nodes beside a running cluster. For shards whose initial voters
were all new, they formed a second group, which only the rollback check kept from filling. `node bootstrap` now refuses a node
that `init` added later.

**Unexplained.** Killing a node while replicas were moving stalled its site for 2.2 s, with 14 groups still electing after 0.3 s.

## Second round, checked

Three sites 70 ms apart, one 8-vCPU VM per node (3 shard loops, 2 gateway loops, 6 GiB heap) and one generator VM per site. `open` for 10 s with 6,000 instruments, one run each. Each generator checked its own part against the whole history; the records were not merged. No report had a violation or an unanswered request. Latency is the worst site's fill latency in ms, and the probe is a raw TCP round trip inside a site during the run, as the range over nodes. VM speeds differ by up to a factor of two. Three nodes ran b5e53df, and the others 734c5db with one small change.

| Nodes per site | Connections | Requests/s | Refused | p50 | p99 | Probe p50 | Probe p99 | Limit |
|---|---|---|---|---|---|---|---|---|
| 3 | 72 | 211,000 | 0 | 32 | 148 | | | |
| 3 | 72 | 562,000 | 0 | 48 | 188 | 8-16 | 26-86 | Busiest shard loop at 92% |
| 3 | 72 | 1,053,000 | 13% | 77 | 1,258 | 6-16 | 30-94 | Shard loop 0 at 94 to 99% |
| 6 | 72 | 773,000 | 8% | 52 | 191 | 11-20 | 53-149 | The tunnels; busiest loop at 88% |
| 12 | 216 | 562,000 | 11% | 87 | 381 | 13-39 | 34-323 | The tunnels; busiest loop at 70% |
| 12 | 216 | 1,053,000 | 15% | 172 | 1,361 | 10-47 | 29-230 | The tunnels; busiest loop at 77% |

1,500,000 requests/s is still missed, and more nodes make it worse here: each sends about 100,000 TCP segments/s whatever the load. Refusals without a saturated loop suggest that admission control takes network delay for overload. In the first 12-node row one generator produced no report, for an unknown reason. In the 6-node run one site's first-response p99 was 6.9 s. The first runs after the 6- and 12-node starts counted 148 and 70 unplanned elections.

With all 9,400 connections and 60,000 instruments, 150,000 orders/s for 15 s collapsed on three nodes per site: p50 1.2 to 3.7 s and p99 6 to 21 s. The generators retransmitted 3 to 4% of their segments, and thousands of sessions failed over. How much the 80 ms client timeout contributed was not isolated.

**Operations,** at 30,000 orders/s with 500 MB of history per node. A drain took 7 to 10 s. A restarted node was ready in 38 s and led its share after 41 s; a wiped one was ready in 48 s, while its site's p99 per second stayed at 11 to 32 ms. A kill while replicas moved stalled that site for 160 ms. That run failed its check, with up to 99,962 violations per generator: the script had listed site b's new nodes only at site b, so the sites could not converge. With the files corrected they did, and a second run that added, drained and removed nodes passed with equal digests and a longest stall of 176 ms. Its addition and removal were unfinished after a minute.

## Third round

Three nodes per site as above, commit ea62f68, one run each, with no violation and nothing unanswered. The probe runs from the
generator's VM to a node. Latencies are the range over sites, in ms.

| Orders/s | Connections | `batch_interval_micros` | Orders refused | Fill p50 | p99 | Probe p99 | Failovers |
|---|---|---|---|---|---|---|---|
| 150,000, 15 s | 9,400 | 0 | 1.0% | 2,126-2,941 | 9,470-16,507 | Not kept | 11,731 |
| 150,000, 10 s | 9,400 | 2,000 | 0 | 172-976 | 7,352-10,707 | 544-6,385 | 7,747 |
| 600,000 (about 840,000 requests/s), 10 s | 216, to the leaders | 1,000 | 3.0% | 32-72 | 160-509 | 13-40 | 7 |

**Wrong guess: that the 80 ms failover timeout caused the collapse.** It is as bad with 260 ms. Each generator VM's tunnel device
dropped 6 to 11 packets for every 100 that it sent, at about 80,000 segments/s, and the raw probe suffered as the orders did.
Connections were silent for seconds, so sessions still failed over about once each. More generator VMs per site were not tried.

Placement made 140 to 177 leadership transfers during each of these runs and its drain. Their cost was not isolated.

## Fourth round: pacing

**Definition, fixed before the first run.** A rate is *sustained* if 20 s of `open` at that rate, from an idle cluster, end with no
violation, no unanswered request, no overload refusal and a fill p99 under 500 ms at every generator. A backlog can then be at most
2.5% of the run.
