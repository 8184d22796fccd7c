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
