# What a shard loop spends outside the engine

## Problem

At the peak, half of a shard loop was not the engine: per request, Raft took 5.9 µs, the feed 3.5, shipping 1.8, other polling 2.0 and
sockets 7.4. An entry holds one or two commands, and the loop visits its replicas eight times for it.

I expected encoding and copying to be the cost. The profile put the samples on one-line getters instead: `RaftLog.getConfiguration`,
`OriginLog.hasGaps`, `Long2LongHashMap.get`. The engines evict a shard's objects between two visits, so each object costs a cache miss,
and I counted about 75 on a follower's path. The work was to touch fewer.

## Changes

| Where | Change |
|---|---|
| Raft | A loop's groups share their flyweights and output buffer (`RaftCodecs`). One `Peer` object replaces four hash maps. The log keeps its last term, its current chunk and the positions of its base and applied index in fields. The commit rule counts instead of sorting |
| Replica | The history reports its gaps and backlog when they change. Before, each poll visited all three origin logs |
| Services | `ShardServices` polls a service for its own message or deadline. Before, all five ran twice per entry |
| Feed | `AccountMatrix` finds an event's subscriptions in one read per account. Only subscriptions with output are flushed. Confirmations and imported events share the writes of the next answers |
| Shipping | Exporters sleep until their tick unless an event is urgent. A batch is copied from the history as one range, and proposed without an intermediate copy. A busy node's shards choose their tick by receiving node |
| Periodic work | Maintenance takes 8 replicas per iteration, and a busy node's shipping checks run in five phases. The engines' memory is summed every 100 ms instead of 20 |

There is no separate steady-state path, and no message within a site changed.

## Result

`ShippingBenchmark` ran `open` at 150,000 orders/s with busy nodes under async-profiler, on the commit before these changes and on that commit with
them, side by side. The samples of one virtual second were classified by package. Nine nodes share one thread there, on a contended host, so the
times are three to five times a real node's. The last two columns did not change, and show the host's speed.

| µs per request | Raft | Feed | Shipping | Other polling | History | Engine | Simulator, gateways, clients |
|---|---|---|---|---|---|---|---|
| Before | 32.4, 35.4, 32.3 | 10.1, 11.4, 10.2 | 8.0, 9.2, 8.5 | 15.3, 18.3, 16.3 | 2.1, 2.0, 1.9 | 29.2, 33.8, 30.4 | 67.0, 80.9, 68.6 |
| After | 19.7, 20.8, 19.5 | 7.7, 8.8, 7.9 | 6.9, 7.2, 7.0 | 10.8, 11.9, 11.0 | 2.5, 2.4, 2.3 | 30.4, 32.8, 30.1 | 66.9, 76.7, 68.2 |

That is 40% less for Raft, where the aim was 45%, and 30% less for the five together, where it was half. The changes were not timed one by one. No real cluster has timed them apart from other work.
The first pair lacks the last step, which shortened the way to `Peer` and skipped the witness registry. It removed a sixth of Raft's samples by name and gained
nothing that these runs show: the misses moved to the next object.

Writes per request within a site fell from 0.489 to 0.461, by sending confirmations with the answers. Ticks by receiving node took those between sites from
0.087 to 0.062, of which [prompt confirmations](../decisions/log-shipping.md#a-confirmation-waits-for-one-tick) had added 0.03.

With everything in the cache, routing a fill took a median of 72 ns with 3 subscriptions and 62 with 32, at equal batch sizes. With a flush every 16 events
it took 65 and 97 ns, because more gateways then get a batch each.

## What did not pay

| Idea | Result |
|---|---|
| Loading a replica's 30 objects in one loop before each visit, so that the misses overlap | Switched every 7 ms in one simulation: 38.2 to 36.6 µs per request in the stages concerned. Most of the time only moved into that loop |
| Holding an acknowledgement of fills and reprices for up to 12 ms, until a local event leaves | At 20,000 orders/s, 2.00 to 1.84 entries per request. But the stable history ends 7 ms later, and a busy node gains nothing |
| Profiling the whole cluster on a contended host | With 3 cores of steal it was overloaded even at 60,000 orders/s, and replays filled the profile. Attaching the profiler late also stalled the nodes for seconds |

## Not built

Shares are of a real shard loop in such an overloaded profile, taken after most of the changes.

- **One encoding for the log and both followers.** The copies of an entry read bytes that were just written, and are under 1%.
- **One acknowledgement for all groups.** They already share a write, and encoding them is 0.6%. The cost is the visit to each group.
  There were no separate commit messages to remove.
- **A follower path on flat arrays,** which would log and acknowledge an entry without touching its group, and fill the group's log
  later. It could save about 4% of the loop, by estimate. But an acknowledgement that is prepared before the sync must be withdrawn on every vote,
  truncation and recovery answer, so the restart fence would be written twice.
- **Appending a follower's events to the history in bulk.** About 1%.

Of what remains, sockets, TLS and the log's submission are a quarter of the loop, Raft 12% and the services 18%, spread over many methods.
The loop still allocates while the retained log and the history's tail grow to their sizes, and for heartbeats and statuses.
