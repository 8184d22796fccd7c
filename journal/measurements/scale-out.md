# Scaling out on VMs

The goal was 1,500,000 requests/s with the 30% hot instrument. We reached about a quarter of that. Each figure is one run on
8-vCPU VMs whose traffic passes through user-space tunnels; `docs/internals/performance.md` has the table.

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

Four clusters ran side by side on 111 VMs, by the method of `docs/internals/performance.md`. No report had a violation. Builds were run in
sequence, not alternately, so only large differences mean anything.

| Build | Change |
|---|---|
| A | Pacing by the round trip, up to 4 ms. Only the least interval grows with the site |
| B | The whole interval grows with the number of peers, up to 12 ms, and a shard loop paces its results too. A slow network defers confirmations as a busy node does. Only one generator samples quota |
| C | Replicas are balanced by their load over 30 minutes |
| D | The interval may reach 30 ms. A gateway no longer counts a long queue as round trip, and followers go to the background thread sooner |
| E | A saturated node gets replicas moved at once. This is 8b3867a4 with the changes of 949f7575, 148eaf44 and 5692702e |
| F | 41975ccf, with E's generators |

### Six 8-vCPU nodes per site

The last run used 216 connections and 6,000 instruments, and the others 9,400 and 60,000. Peer packets are the mean per node.

| Seconds | Build | Orders/s | Overloaded | No outcome | p50 | p99 | Probe p50 | Probe p99 | Unplanned elections | Peer packets/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 30 | A | 150,000 | 2,481 | 1 | 66 | 392 | 8.4 | 68 | 0 | 27,300 |
| 20 | B | 150,000 | 0 | 0 | 43 | 123 | 6.1 | 32 | 0 | 17,900 |
| 20 | C, unpinned | 150,000 | 0 | 0 | 35 | 118 | 5.7 | 27 | 0 | 19,300 |
| 20 | D | 150,000 | 0 | 0 | 34 | 82 | 5.4 | 25 | 0 | 19,300 |
| 60 | E (1) | 150,000 | 0 | 2 | 28 | 58 | 3.8 | 20 | 0 | 20,800 |
| 60 | E (2) | 150,000 | 0 | 1 | 24 | 76 | 4.3 | 20 | 0 | 23,500 |
| 60 | F | 150,000 | 0 | 1 | 28 | 84 | 4.6 | 22 | 0 | 21,900 |
| 10 | F | 1,070,000 | 2,073,006 | 15 | 57 | 815 | 8.4 | 41 | 0 | 18,600 |

1. Five of the twelve generators missed the start time, so the real rate was 87,000 orders/s.
2. All twelve sent their load, but the script's own time limit ended three during their check. The row covers the other nine.

**The loops were idle while the network was full.** In A they were 26 to 43% busy on the node examined, so nothing was deferred,
and a node made 21,000 writes/s to clients for 11,700 requests. The tunnels took 1.6 cores per VM and dropped packets. B cut those
writes to 12,200 and the packets to peers by a third, and the drops ended. Its parts were not measured apart.

**Other tenants decide the worst site.** In B and C, site c had a p99 of about 120 ms and the others 46 to 90. Three of its VMs lost
0.5 to 1.5 vCPUs to their hosts, and we replaced those three before D. The step from 118 to 82 ms is probably due to that. In the
three 60 s runs the mean loss per node was 0.11 to 0.25 vCPUs, and the worst node's 0.7 to 0.9.

**Pinned loops did not starve the tunnel.** It used 1.5 to 1.6 cores with and without pinning, and over 3 vCPUs were idle on
average. Sites a and b had a p99 of 46 to 64 ms unpinned (C), and 68 to 75 pinned (D). That is one run each, within the spread of
the later pinned runs, so the default stayed.

**1,500,000 requests/s is still missed.** 14% were refused. At each site the busiest shard loop was 93 to 98% busy, and most others
40 to 70%. Loops were spinning, 1.2 vCPUs per node were idle, and no packet was dropped.

### The curve, on 2-vCPU nodes

| Nodes per site | Build | Orders/s | Overloaded | No outcome | p50 | p99 | Probe p50 | Probe p99 | Unplanned elections | Peer packets/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 3 | A | 50,000 | 28,873 | 0 | 79 | 578 | 2.6 | 28 | 0 | 1,700 |
| 3 | B | 35,000 | 0 | 0 | 56 | 142 | 2.5 | 22 | 0 | 2,300 |
| 3 | B | 45,000 | 0 | 0 | 62 | 216 | 2.9 | 25 | 0 | 2,200 |
| 3 | D | 45,000 | 0 | 0 | 74 | 179 | 2.4 | 26 | 0 | 2,000 |
| 3 | D | 55,000 | 0 | 0 | 70 | 249 | 2.3 | 22 | 0 | 1,900 |
| 3 | D | 65,000 | 147,572 | 0 | 93 | 526 | 2.7 | 26 | 1 | 1,700 |
| 3 | E | 30,000 | 0 | 0 | 46 | 143 | 2.1 | 24 | 0 | 2,500 |
| 3 | E | 50,000 | 1,088 | 0 | 65 | 198 | 2.3 | 23 | 0 | 1,900 |
| 3 | E | 55,000 | 31,489 | 0 | 80 | 536 | 2.2 | 23 | 1 | 1,800 |
| 3 | E | 60,000 | 47,286 | 0 | 117 | 469 | 2.0 | 24 | 1 | 1,500 |
| 3 | E | 55,000 | 608 | 0 | 77 | 204 | 2.0 | 23 | 1 | 1,900 |
| 3 | E | 45,000 | 0 | 0 | 66 | 145 | 2.1 | 23 | 1 | 2,100 |
| 3 | E | 45,000 | 0 | 0 | 60 | 174 | 2.1 | 22 | 0 | 2,100 |
| 3 | E | 50,000 | 6,136 | 0 | 66 | 327 | 2.4 | 22 | 0 | 1,900 |
| 3 | E | 45,000 | 0 | 0 | 57 | 132 | 2.1 | 21 | 0 | 2,300 |
| 6 | A | 75,000 | 182,676 | 0 | 74 | 617 | 3.3 | 31 | 0 | 3,400 |
| 6 | B | 55,000 | 0 | 0 | 44 | 118 | 2.3 | 24 | 1 | 3,300 |
| 6 | B | 70,000 | 0 | 0 | 52 | 116 | 2.4 | 24 | 0 | 3,100 |
| 6 | D | 70,000 | 33,687 | 0 | 60 | 434 | 2.1 | 25 | 1 | 3,000 |
| 6 | D | 85,000 | 44,800 | 0 | 68 | 310 | 2.3 | 24 | 0 | 2,800 |
| 6 | D | 100,000 | 206,022 | 0 | 73 | 565 | 2.4 | 26 | 2 | 2,700 |
| 6 | E | 60,000 | 0 | 0 | 46 | 130 | 2.0 | 24 | 2 | 3,500 |
| 6 | E | 75,000 | 0 | 0 | 47 | 114 | 2.0 | 24 | 0 | 3,500 |
| 6 | E | 85,000 | 2,200 | 0 | 57 | 270 | 2.3 | 25 | 0 | 3,100 |
| 6 | E | 95,000 | 19,321 | 0 | 67 | 292 | 2.1 | 25 | 2 | 2,800 |
| 6 | E | 85,000 | 0 | 0 | 61 | 130 | 2.1 | 24 | 0 | 2,900 |
| 6 | E | 75,000 | 0 | 0 | 57 | 195 | 2.1 | 24 | 0 | 3,000 |
| 6 | E | 75,000 | 0 | 0 | 60 | 145 | 2.3 | 24 | 0 | 3,100 |
| 6 | E | 80,000 | 7,121 | 2 | 65 | 261 | 2.5 | 26 | 0 | 3,100 |
| 12 | A | 115,000 | 261,314 | 0 | 79 | 729 | 3.2 | 34 | 0 | 5,400 |
| 12 | B | 85,000 | 544 | 0 | 53 | 253 | 2.3 | 24 | 0 | 4,000 |
| 12 | B | 105,000 | 0 | 0 | 59 | 185 | 2.3 | 26 | 0 | 4,300 |
| 12 | D | 105,000 | 50,511 | 0 | 59 | 431 | 2.5 | 24 | 0 | 3,700 |
| 12 | D | 130,000 | 108,957 | 0 | 59 | 535 | 2.5 | 24 | 0 | 3,500 |
| 12 | D | 155,000 | 293,507 | 2 | 76 | 575 | 2.6 | 26 | 0 | 3,400 |
| 12 | E (3) | 100,000 | 38,107 | 1 | 56 | 504 | 2.2 | 22 | 1 | 3,800 |
| 12 | E | 115,000 | 0 | 0 | 54 | 146 | 2.3 | 24 | 0 | 3,800 |
| 12 | E | 130,000 | 49,019 | 1 | 67 | 431 | 2.3 | 24 | 0 | 3,700 |
| 12 | E | 145,000 | 8,851 | 0 | 65 | 308 | 2.6 | 26 | 0 | 3,500 |
| 12 | E | 115,000 | 0 | 1 | 52 | 133 | 2.4 | 24 | 0 | 3,900 |
| 12 | E | 115,000 | 0 | 0 | 54 | 121 | 2.3 | 23 | 0 | 3,800 |
| 12 | E | 122,000 | 0 | 2 | 58 | 132 | 2.6 | 24 | 0 | 3,600 |

3. The open came before the last nodes had warmed up, and one of the nine generators sent nothing.

Six earlier attempts sent no load, because their start times came before the end of the set-up.

**Wrong guess: that replicas should never move during an open.** A and B copied replicas within seconds of the open, on nodes with
time to spare. C and D stopped that, but then the small nodes refused rates that B had sustained: 70,000 on six nodes and 105,000
on twelve. Those two runs were also their clusters' first, but the next higher rates failed as well. E waits unless a node is
saturated, and keeps the layout through a pause. A new cluster's first open at its limit can therefore still refuse orders.

**Packets to peers still grow, by about half from 3 to 12 nodes.** At about 10,000 orders/s for each node of a site, a node sent 2,500,
3,500 and 3,800 a second, to 2, 5 and 11 peers in its site. An almost idle node sends 700, 950 and 1,300, which is not paced. The
rest probably comes from the three nodes being busier, since a slow commit lengthens the interval. Longer intervals were not tried.

**Cancels without an outcome.** Every request in that column is a cancel that was answered `OUTCOME_UNKNOWN`. The likely cause is a
posting that sold out just before its cancel, when the shard no longer remembered its request id. This was not traced.
