# Log shipping between sites

## Problem

Each of 64 shards must copy three origin logs between three leaders that can each change at any time. The same code has to
cover a healthy link (confirmation within 90 ms at a 70 ms round trip), a cut link, and a ten-minute backlog that must
drain within two minutes without delaying local orders or growing in memory.

## The receiver asks, in every heartbeat

The obvious design pushes from the sender and treats `IMPORTED` events as acknowledgements. It was rejected on paper:

- A site that may not stamp logs no `IMPORTED` event, so its senders would resend forever.
- A relay would have to guess when the direct link is down, and both sites might send the same backlog.
- Acknowledgements queue behind the reverse backlog, so two backlogs would throttle each other.

Instead each heartbeat states, per log, "I hold up to *i*; send up to *j*; stream *n*". The message is idempotent, so
loss, failover, relay, catch-up and a replacement site's first import are all the same case. The sender keeps one cursor
per log and no retransmission buffer.

Contact requires an *echo* of a recent heartbeat. With plain receipt, a link cut in one direction leaves one site asking a
peer that cannot hear it, and it never turns to the relay.

## Only the importable prefix is proposed

The engine refuses an event whose dependencies it lacks, so the leader could propose batches as they come. During catch-up
two logs depend on each other every few milliseconds, and nearly every batch would be written to three disks, refused and
written again. The leader therefore checks dependencies against what it has already *proposed*. In `CatchUpTest` no import
is refused.

## Pacing a backlog by its own timestamps

| Option | Objection |
|---|---|
| A fixed rate per shard | The hot shard has thirty times the backlog of the others. A rate that suits it lets the other 63 saturate the node |
| A budget per event loop | Followers apply every import too, and their loops would not be counted |
| **Replay at eight times the speed of the events' timestamps** | Chosen. Each shard's rate is proportional to its load, with no shared state |

Eight gives 600 s / 7 = 86 s for ten minutes. A floor of 4,000 events/s per log keeps a quiet venue from waiting that long.

Eight is only the ceiling. At a fixed eight, a real ten-minute cut on six-core machines made the sites refuse a million
requests ([vm-fault-tests.md](../verification/vm-fault-tests.md)). Each shard now lowers its speed, down to 1.5, while its commit latency is
more than twice the normal one.

The two sites that stayed connected must not drift apart while they import the third's backlog, since each one's new
events depend on what it has imported. They use the lower of their two speeds, each stays within one heartbeat and round
trip of what the other has committed, and each ignores its pace for events that the other's events depend on. The second
rule must be off when the other site has no link of its own: it then receives only what this one has committed, and both
would wait forever.

## Fewer writes, entries and acknowledgements

`ShippingBenchmark` runs nine whole nodes in virtual time, with 64 shards and 6,000 instruments, for 2 s:

```sh
java --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED -Xmx7g -cp 'cli/target/lib/*' \
  cli/src/test/java/dev/mulberry/cli/ShippingBenchmark.java open 150000 0
```

It showed that 30% of all events were acknowledgements, and that two thirds of the writes between sites were for "urgent" events.
Nearly all of those were cancels, and releases with which a site refills its own share. All figures are per request.

| | Cross-site writes | Cross-site bytes | Raft entries | In-site messages | `IMPORTED` events | All events | Confirmed p50, p99 |
|---|---|---|---|---|---|---|---|
| Before | 0.131 | 110 | 1.150 | 5.37 | 0.518 | 1.70 | 78.3, 85.1 ms |
| All but the narrower urgency | 0.134 | 107 | 0.947 | 4.85 | 0.303 | 1.49 | 77.9, 84.8 ms |
| All but the import tick | 0.042 | 108 | 1.084 | 5.27 | 0.428 | 1.61 | 78.2, 84.8 ms |
| **All** | 0.042 | 101 | 0.890 | 4.66 | 0.237 | 1.42 | 79.4, 86.0 ms |

The floor at a 4 ms tick is 0.229 acknowledgements. The import tick would have cost a confirmation two more waits. One is avoided
because each batch names how far its sender has committed, so the origin confirms before it imports the acknowledgement. That
change was not measured by itself. A queued order takes 0.5 ms longer at the median, and a cancel on a busy shard reaches the other
sites up to 8 ms later, like a reprice. A longer tick would save little more, and lengthen the burst that local orders wait behind.

## A confirmation waits for one tick

A confirmation waited for three ticks: the sender's, the importer's and that of the returning batch. On a busy node they are 12 ms apart.

| Option | Objection |
|---|---|
| Keep 4 ms on a busy node | 0.10 more entries and 0.14 more events per request, and twice the messages |
| Import every batch on arrival | Twice the import entries |
| The receiver always favours the same peer | With unequal links, the site that could confirm first is not the one that hurries |
| **The sender asks one peer** (`Urgency.CONFIRM`), which imports both sites' waiting batches and answers with an empty batch | Chosen. Between equal links each site is asked by one other, so it still imports once per interval |

Release 0.6.0 takes the request as no urgency and ignores the empty batch, so mixed sites confirm as before. `StreamingTest` bounds the
delay by the shorter round trip, one interval and one step. `ShippingBenchmark` includes the gateway's own deferral:

| `open`, virtual time | Confirmed p50, p99 | Cross-site messages | Cross-site writes | Entries |
|---|---|---|---|---|
| 150,000/s, busy nodes, before | 84.1, 101.3 ms | 0.205 | 0.057 | 0.516 |
| With the request | 80.4, 95.0 ms | 0.289 | 0.089 | 0.520 |
| Also with [ticks by receiving node](../measurements/shard-loop-cpu.md) | 80.5, 94.4 ms | 0.283 | 0.062 | 0.527 |
| 20,000/s, idle nodes, before | 78.6, 84.7 ms | 2.14 | 0.254 | 1.96 |
| With the request | 77.1, 82.6 ms | 2.54 | 0.396 | 2.00 |

On idle nodes it buys 2 ms with half again as many writes between sites. I guessed that the answers to urgent batches caused most of the
new writes, and stopped asking in those. That saved 0.002 per request: the cause was that every tick wrote to all six remote nodes.

## Imports starved on a saturated loop

`scarce` on a saturated host confirmed after 9 s. Three limits were *per poll*: 192 imported events, 4 ms of pacing credit, and one
batch sent. When a loop iteration takes 20 ms, the first alone allows 10,000 events/s, while client requests have no such limit. A
round now imports whatever its pace allows, and the time by which a poll is late counts towards the other two.

## The hot shard's backlog waited for the disk

Single host, `open` at 75,000 orders/s, site c cut off from 3 s to 13 s. One run each, on changing builds and a noisy host.

| Change | Hot shard's fills confirmed after the heal | a-b confirmation p99, worst second | Fill p99 in the catch-up, worst second: a and b; c |
|---|---|---|---|
| None | 13 s, after the load ended | 4.9 s | 189; 180 ms |
| A paused site in the warm-up | 8 s | 0.94 s | 192; 88 ms |
| Also a history read in the warm-up, and a first window of 512 events | 11 s, after the load ended | 3.2 s | 189; 157 ms |
| The warm-up, and **reads that overtake queued writes** | 2 s | 0.11 s | 13; 98 ms |

The hot shard received one page every 1.3 s. I blamed the quiet shards' prefetching, but tiny windows changed nothing and were
removed. Each read was queued behind the history writes that the other shards' catch-up caused, and each of those waits for the disk.
A block that has left memory is already written, so a read need not wait for them. This may also be what held the ten-minute cut to
210 s ([vm-fault-tests.md](../verification/vm-fault-tests.md)), which was not rerun.

The site that returns still overshoots for about two seconds. Starting every site at a speed of 3 or 4 made a 20 s backlog miss
`CatchUpTest`'s deadline, and was removed. Halving the speed at three times the latency limit was removed too: in its one run c's worst
second was 121 ms, and its hot shard stayed at the minimum speed for six seconds.

A slow start was tried again at 100,000 orders/s, from a speed of 2. The returning site's p99 in the first two seconds went from 143 and
96 ms to 38 and 90, so it was removed again. In virtual time no iteration after a heal takes over 6 ms of CPU, against 20 to 58 ms on real
nodes, whose logs show about 20 deoptimizations in the fence and backlog paths. The warm-up never fences its paused site, and pausing it
for 3.5 s instead of 2.5 did not change that. Taking those branches in the warm-up is the next thing to try.

## Mistakes

- **Answering is not being usable.** Reachability first meant "heartbeats are echoed". The test of a rolled-back site
  showed that the other two went on treating it as a destination for quota that it could never sell or return. A site that
  cannot log events now says so, and is treated as silent and fenced.
- **A second copy of the restart state.** The rollback check first had its own messages for asking replicas whether they
  had restarted. Raft's recovery round already collects that, so they were removed.
- **A replacement that started too early retired itself** (simulator seed 57). One survivor had not yet applied the
  retirement and served it as the old incarnation. Having state, it then took the retirement for its own. An empty shard
  now imports nothing until it knows its incarnation.
- **A gap is not evidence of loss.** A stream was restarted after two round trips if later events had arrived. But recent
  events travel on the live connection and overtake the backlog on the bulk one. After a 30 s cut on an overloaded host, one
  node restarted its 42 streams 1,900 times, each time adding a window to the queue that it was waiting for. A backlog now
  always gets the long timeout, and the timeout doubles while there is no progress.
- **The relay came too late.** On real machines, confirmations between a and b took up to 1.2 s at the moment c was cut off.
  One of them had a few more of c's events, so the other could import nothing from it until the 1 s timeout turned the relay
  on. The virtual network had always cut both links at the same event. The relay now starts after one missed heartbeat.
- **"More than a second behind" does not identify the site that was cut off.** The rules for staying in step were off for
  such a site. One stall of a second between the two connected sites therefore turned them off for the rest of the
  catch-up. They now follow the engine's reachability.

## Checking the tests

Eight rules of the clock and shipping code were removed one at a time. The tests noticed six. The two that they missed were
both rules for staying in step, and writing tests for them exposed the last mistake above.

## A backlog on a node that stays busy

A busy sender pauses after each page of a backlog. The pause began after the page's read, and the next read waited for a tick, so one page could take
longer than the time that it spans. `BusyCatchUpTest` heals a cut of 3 s with every node busy. Rates are scaled to production buffers.

| Orders/s in the shard at each site | Read of a page | Lag after 40 s, before | After |
|---|---|---|---|
| 32,000 | 1 ms | 56 ms | 56 ms |
| 64,000 | 8 ms | 18 s, growing | 56 ms |
| 128,000 | 1 ms | 5.5 s, growing | 40 ms |

The read now counts toward the pause, which alone fixes the second row. The end of the pause is also a deadline of its own, which fixes the third.
