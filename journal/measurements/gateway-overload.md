# Gateway cost and overload

Figures are from 8-core AMD EPYC VMs that ran the nodes and the generator together, so they show behaviour, not capacity.

## Client writes

With a connection per account, writing to clients was 48% of a gateway loop's samples, and handling their requests 7%.
Confirmations, other sites' fills and a busy dealer's fills now wait 4 to 5 ms to share a write. Writes per request in
alternating runs of `open` at 3,000 orders/s with 188 accounts: 1.42, 1.99 and 1.50 without the delay; 1.36, 1.37 and 1.34
with it. The host was saturated, which batches writes by itself, so the gain on an idle host is not known.

The first version lost reports: releasing an idle session's buffer discarded its deferred fills. The benchmark's checker
found 8 of 1.3 million missing. `ReportStreamTest` now has that schedule.

## Replays that never finished

A stream replays at one page per round trip, and its last step must reach the end of the log on the shard's loop. That
step was limited to a few thousand events, to keep the loop responsive. On a saturated shard more than that arrive during
one background hop, so the stream never became live, while its orders kept being admitted and filled without an answer.
At 210,000 orders/s on two cores, fills received fell to 11,000 a second in one of two runs.

The last step may now scan the whole in-memory tail, and a session that has replayed for a second has its orders refused.
Two 10 s runs at that load then filled 543,000 and 746,000 orders, against 431,000 and 716,000 before, and 451,000 and
494,000 at a third of the load.

Latency is not protected when the gateway itself lacks CPU: the queue is then in the sockets, where a cancel waits with the
orders. The first response p99 in those runs was 11.6 s and 2.7 s.

## Queues in the sockets

A loop reads 128 KiB from a connection per iteration. With 8 connections at 750,000 orders/s, the dealer's socket never
emptied, and its answers were 5 s late after 10 s. Orders of a session whose reads stay full for 50 ms are now refused, and
shards shed after 200 ms instead of 1 s. One run each on 32 vCPUs, with no violation and nothing unanswered:

| Nodes | Offered orders/s | Filled orders/s | First response p99 |
|---|---|---|---|
| One loop of each role | 1,000,000 | 582,000 | 0.48 s |
| `cores = 1` | 250,000, about capacity | 246,000 | 0.03 s |
| `cores = 1` | 750,000 | 153,000 | 6.2 s |

In the last row one gateway could not even refuse fast enough, so it refused everything, the dealer's postings included.
These refusals therefore end after 1 s if they have not emptied the socket. That last change was not measured. Answers still
take seconds in that case.

## Reconnections

Sessions that failed over on slowness alone kept an overloaded cluster overloaded, through handshakes and replay scans.
Each replica now records every account's last event, so a session that missed nothing in a shard costs no scan.

## Delay is not overload

Shedding started when commands had taken over 50 ms for 200 ms without getting faster, and any command older than 50 ms
prolonged it. On VMs with a round trip of 10 to 40 ms that refused 8 to 15% of the orders of loops that were 70% busy, and it
refused 0.7% after a kill. `AdmissionTest` reproduces both in virtual time.

Shedding now needs a least delay that is 100 ms above its long-term minimum and has grown for three intervals of 200 ms. It then
limits the queue's length to what the shard completes in that delay. The old limit on the oldest command's age let the queue run
empty between bursts. The price is that an overloaded shard answers after 100 ms instead of 50.

## Three times capacity: still missed

Nodes with one loop of each role filled 400,000 orders/s without a refusal on one host, and about 340,000 on another. One 8 s run
each at 1,200,000 orders/s:

| Host | Fills per second, whole run | Last four seconds | Cancels refused as overloaded |
|---|---|---|---|
| First | 373,000 (93%) | 309,000 (77%) | Not checked |
| Second | 270,000 (79%) | 181,000 (53%), at 3.5 times its capacity | None |

The whole-run figures are flattered by the first second. Shard loops stay busy, but orders get only 37% of the engine's time:
amends take 30%, and posts and cancels, which are rarely or never refused, 33%. Refusing amends before orders would probably meet the
target. It was not done, because a dealer could then not reprice while orders still fill at the old price.

Three changes were made on the way. Refusing before validation gave 155,000 and 154,000 fills per second against 196,000 and
106,000, on one-core nodes offered 750,000; their shard loops were the limit, so it shows no gain in fills. It cut the median answer
from 152 and 337 ms to under 1 ms. Posts now get twice the queue length, and a queue of 600 ms of work is shed after one
interval; neither was measured alone. At 2,100,000 orders/s on larger nodes, the generator's own loops stalled for seconds and
answers were up to 6 s late, so that run says little about the site.

## A catch-up after a partition

Beyond 32,768 unconfirmed fills per shard, only each session's newest fill is kept, and every advance of the confirmed position sent all those
sessions a confirmation: 1,000 sessions at 250 advances a second would be five times what a loop can write. Each such fill was also followed by a useless
confirmation. A session is now told when its newest fill is confirmed, and all together get at most 500 other confirmations per second and shard.
Held commands are examined only when the cursor reaches a position that one of them waits for. Neither change was measured alone on a cluster.

Two more things fed an overload. A gateway sent away every session with an overdue cancel during a slow election, and each then repeated the thousands of
cancels that the partition had left pending. A gateway that hears leaders on all nodes now keeps its sessions. A session repeats accepted cancels only at
a node that logged on after the newest of them, because only that can belong to a replacement site.
