# One share of a loop for background work

## Problem

Replays had no limit per gateway loop. Each of 64 shards could have two pages of up to 768 KiB under way, and a page was delivered in one piece, ahead of
the live answers behind it. One drop copy that resumed took its node's fill p99 from 2 ms to 2.2 s. Shard loops limited their reads by a count of rows per
millisecond, which a slow host stretches, and the replays of a failover bypassed that limit. The sweep of sessions had a slice size of its own.

## Decision

Each loop has one `BackgroundScheduler`. It runs after the work that orders wait for.

| Rule | Reason |
|---|---|
| At most 250 µs per iteration | An order crosses a gateway loop twice and a shard loop about three times |
| After an iteration of over 750 µs, a third of that iteration | With a fixed slice, a saturated loop with iterations of 12 ms would give a replay 2%, and it would never end |
| A third of the loop's time in the long run | The rest absorbs bursts, and a catch-up does not raise the node's load pressure to its maximum |
| For 300 ms after a node of the site disconnects, only the slices apply | Its sessions wait for their replays. A first version kept 50 ms of unused time for this, which `FairnessTest` showed a flood of queries to take too |
| A job costs its measured time, or 80 ns per declared row if that is more | Time alone is unlimited in the simulator, and rows alone are wrong by a factor of two between hosts |
| A measurement counts for at most 10 ms | A stolen vCPU must not stop the jobs for three times as long |
| Owners take turns | A logon does not wait behind a drop copy |

## Replay pages at the gateway

A page shares one ordered channel with the live events, and the last page of a replay must be delivered before the live events behind it.

| Option | Result |
|---|---|
| Stop reading the channel while a page is delivered | Rejected on paper: it delays the resident sessions, which is the problem |
| Buffer the live events of the page's streams | Rejected on paper: a second way into the live feed, and a buffer that needs its own limit |
| Small pages only | Rejected on paper: a replay gets one page per round trip, and must outrun the live events |
| **Deliver a page of over 256 events by jobs, and treat it as not the last** | Chosen. The stream asks again, and each round is smaller. The leader needs no change |

On a saturated loop a round trip can bring more than 256 events for ever. The seventh large last page is therefore delivered at once. `LargeReplayTest` has that case.

**Wrong guess.** The first version also wrote every replay request from a job, one iteration later. A resumed session's first order then overtook its request, so the
leader saw a missed event and read history for a session that had missed nothing. A job now runs at once if no other waits and the slice has time left.

## Results

One run per cell on an otherwise idle 32-vCPU AMD EPYC VM, with and without the changes of this entry and of [gateway-cost.md](../measurements/gateway-cost.md). Times are in ms.

A drop copy replays 2.1 million reports from one node that takes 30,000 orders/s. The fill p99 is 2 to 5 ms otherwise.

| | Before | After |
|---|---|---|
| Fill p50; p99 in the replay's first second | 48; 336 | 1.6; 20 |
| p99 in the next two seconds | 14, 8.7 | 5.3, 2.2 |
| Reports in the first second, millions | 1.6 | 1.1 |

The 20 ms was not traced. The merge of a page on the shard loop is still one step, and the warm-up may not reach this code.

A node of the hot site is killed, and five seconds later one of the next hot site. In the runs after the change, the second site had no `ElectionGate`, which made no clear difference.

| Orders/s | Refused as overloaded, before | After | Longest stall, before | After | Slowest fills, before | After |
|---|---|---|---|---|---|---|
| 60,000 | 1 | 0 | 106 | 207 | 180, 300 | 258, 176 |
| 100,000 | 1 | 1 | 126 | 256 | 261, 243 | 527, 315 |
| 150,000 | 110,177 (1.5 cores of steal) | 131,170 | 1,682 | 825 | 900, 2,057 | 2,024, 656 |

At the peak that host is saturated before the kill, and the slowest orders wait in front of the leaders (`to_proposal`), so no scheduling of replays avoids the refusals.

**Wrong guess.** The stall doubled below the peak. The likely cause: a re-elected shard answers nobody until all its streams have replayed, and those replays now queued behind the moved sessions'. For 300 ms after an
election, a replay of several sessions therefore runs at once, as it did before. That correction has not been measured on a cluster.

## Catch-up, early cancels, scans and state transfers

Each had a throttle of its own, or none:

| Work | Before | What went wrong |
|---|---|---|
| Backlog import | A controller on commit latency and busy share | It counted long gaps as idle time, so its minimum was [1.7 to 2.2](../bugs/links/overload-at-a-heal.md) instead of 1.1 |
| Backlog export | A pause per page, from the receiver's speed | Nothing, but it was a third formula |
| Early cancels | None. Both peers resent all every 5 s | 667,000 cancels became 9.2 million commands, and a client's cancel took 130 s |
| Engine scans | A minimum in every entry, and empty entries without pause | A restart with 10 million postings saturated the loop for 26 s |
| State transfers | An interval of up to 8 ms | Nothing |

Most of this work is done when a command is applied, at three replicas, so a job cannot do it or be timed.

| Option | Result |
|---|---|
| Let a job propose the command | Rejected on paper: imports of three logs unblock each other within one round, and scans share entries with orders |
| Apply background entries later | Impossible: a shard applies in order, so an order waits for all that precedes it |
| **A job pays in advance and grants credit; at most four grants are unapplied** | Chosen. The window replaces the latency probe: a slow follower or a queue of orders slows the grants |
| A fixed third of the loop | Rejected on paper: it overloads a loop that is 70% busy. The cost now rises eightfold between 70% and 85% |
| All of a backlog within the share | Rejected on paper: imports are a third of an ordinary peak, so the backlog would grow. 1.1 times the log's speed stays outside |

A speed remains (`CatchUpSpeed`), but only as an estimate of what the share allows. The third site's events depend on what it has imported, so without
a common speed the idler site would force its pace on the busier one.

**Early cancels.** A window of messages at the sender alone does not bound the receiver: 64 shards and two peers with two messages each are 65,000 commands
at once, and the hot shard would still get only 7,000 cancels a second. So the receiver queues the messages of a scan, and acknowledges each when the share lets
it propose. New cancels and mass cancels pass that queue. A site of 0.6.0 ignores the new fields and sends no acknowledgement, so under rules version 5 a sender
scans as before; a new receiver filters, queues and deduplicates what 0.6.0 sends.

**Scans.** Pacing the empty entries is not enough, because at the peak every order's entry would carry 2,304 rows of the scan. The entry's header therefore has a flag
that defers scans. The entry of a mass cancel is proposed before its sweep is due, so a short sweep costs no credit and no time.
Pacing the scan after a fence was a mistake, because [every order pays until it ends](../bugs/matching/orders-overload-a-shard-during-the-scan-after-a-fence.md).

`PendingCancelBacklogTest` with `-Dbacklog.cancelCount=1000000` cuts site c off for ten virtual minutes, in which 1,000,000 postings of one shard are cancelled. Each
site takes 1,000 orders/s and serves an endless replay. A command or imported event costs 2 µs, and an engine row a twelfth of that.

| Busy share | Longest step of a loop, at a; at c | Early cancels proposed at c | Until the backlog has drained |
|---|---|---|---|
| 0 | 10.3; 10.8 ms | 1,000,000 | 118 s |
| 0.95 | 5.9; 6.1 ms | 1,000,000 | 169 s |

**The price.** On a busy node the returning site takes longer to stop the cancelled postings, and may fill them meanwhile, as it could during the cut.
