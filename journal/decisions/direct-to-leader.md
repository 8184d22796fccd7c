# Sending straight to the shard's leader

**Problem.** An order makes three round trips inside a site: client to gateway, gateway to leader, and leader to follower. On a slow network the second is worth removing.

**Design.** An account opens one session per leading node, and `SelectShards` limits each to that node's shards, so no report is sent twice. Routes are fixed at logon. Following a moved leadership would mean handing a report cursor from one connection to another; a stale route only costs the hop again.

**Measurement.** One site of three 6-vCPU VMs and a generator VM, commit b5e53df, `open` at 30,000 orders/s for 8 s with 100 accounts and 3,000 instruments. Three alternating pairs, all checked without a violation. Fill latency in ms:

| Route | p50 | p99 |
|---|---|---|
| Through any gateway | 16.8, 15.9, 13.8 | 155, 138, 143 |
| `bench --direct-to-leaders` | 11.3, 9.5, 11.7 | 120, 122, 232 |

The median falls by 16 to 40%. Both routes had stalls of 100 to 210 ms, whose cause was not found, and they decide the p99.

**Choice.** Forwarding stays the default. Direct routing multiplies the connections by the number of nodes, and client sockets are already the largest cost per order. It is available as `SessionOptions.withLeaderRoute`.

**A mistake found in review.** A routed session's resume token has cursors only for its shards. After an application restart with other routes, a shard that was new to a route started at the present and lost the reports of the downtime. A token now records its shards, and `connect` refuses any others.
