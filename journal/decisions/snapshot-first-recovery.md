# Starting from a snapshot

## Problem

A new replica copied all retained history before it voted: 22 minutes per billion events and shard loop on a busy node. The design
target is a billion events a day for a year. All that time the group had no spare voter. A replacement site imported from the first event:
21 minutes per billion, or 3.6 days per shard loop after a year.

## A new replica

| Option | Verdict |
|---|---|
| Every replica that needs a snapshot installs it first | Loses events with one disk. A and C commit an entry while B is down. B returns and takes A's snapshot, A dies, and B's snapshot then replaces C's log before C has applied that entry |
| Defer only what another site has confirmed | Safe, but no help to a cluster of one site |
| **Only a replica with an empty log installs it first** | Chosen. It has acknowledged nothing, so it discards no copy. Any other fetches what it has missed, which grows with its absence and not with the history |

The events before the snapshot are a gap like those of damage, so every reader already refused them instead of skipping them.

**Order.** Fetching oldest first would keep the last seconds unreadable for days, and those are what shipping, a client's failover and a
resend read. Files are written only forwards, so the fetch splits the gap at an event whose hash it takes from the peer, and doubles the
range each time. The hash at the end of each range, which comes from the snapshot or an earlier range, checks it.

**Starts.** One `damaged` file made each start verify the whole log, which would have applied for the days of a fetch. Each gap now has
a file that names its last index, and a start verifies the one segment before it. Recording whole ranges was the first idea, but the
fetched part of a range is up to half of the history.

**Syncs.** A repair synced every page of 128 KiB. It now syncs once per segment, and at the end of a gap.

**Placement.** A learner that replaces a running voter still waits for the history, because the group loses nothing meanwhile. So does one that
grows a group: three empty voters of five could outlive both copies of an event. Only the successor of a voter that is down is promoted early.

**Readiness.** Operators replace the next disk when a node is ready, so a replica that lacks history is not.

| History of the shard | Pages fetched before the rebuilt replica led and filled |
|---|---|
| 400 fills | 0 |
| 4,000 fills | 0 |

`ReplicaFromSnapshotScenarioTest` drops every page, so the earlier code never recovers in it.

## A replacement site

An engine's state is relative to its site: locks on its own share, its waiting orders, its request table, its queues and its policy.

| Option | Verdict |
|---|---|
| Each site keeps a second engine that only imports, and hands over its snapshot | Needs no conversion, but adds a third to the engine's work and doubles its memory, for an event of once in years |
| The survivor describes its state as synthetic events | A second encoding of every table, and events that no log has |
| **The replacement converts a survivor's ordinary snapshot** | Chosen. The survivor only serves a file |

The replacement's leader downloads the snapshot and converts it on a background thread. The parts that follow from events go through the
shard's Raft log in chunks, and each replica builds a new engine from them and from its own controls, clocks and deferred cancels. Converting
in every replica would have made the conversion part of the rules. A test fails until a new part of the state is declared shared or local.

**It cannot oversell.** The snapshot must have closed the predecessor's log, so its share is in doubt there as at any site. The replacement's
balances are then those of an import of the same events. `SiteSnapshotTest` compares the two in random runs.

**Request ids.** No survivor knew which ids the lost site had run.

| Option | Verdict |
|---|---|
| Refuse every id below the cut-off's time | Says nothing about counters |
| Scan the predecessor's log | Linear in the history |
| **Every site keeps id ranges per account for each other site** | Chosen. One row per imported request. It covers tombstones too |

Rules version 5 recorded no ranges, so an upgraded venue still imports everything. A background scan of its old history could fill them in, and
its mass cancels of version 5 would need a conversion too. Neither is built.

**Who has the events.** My first design took any survivor's snapshot. The replacement's heartbeats would then confirm fills that it holds only as
state, and it could not relay them if their site were lost next. It now adopts only what both survivors have committed, and the simulator checks that. With
one survivor it imports as before. Adoption is allowed on top of a partial import, so the two need no decision between them, and no timeout.

**Restrictions.** An import waits for the halts and disables that preceded its events. So does a snapshot, whose last chunk names the donor's versions.

**Services.** The feed and shipping assume consecutive events. The leader therefore stops serving at the adoption, and starts again once the gap is durable.

| History of the shard | Events imported before the first fill | History pages fetched before it |
|---|---|---|
| 400 fills | Under 434 | 0 |
| 4,000 fills | Under 434 | 0 |

`SiteFromSnapshotScenarioTest` asserts these bounds with every page dropped. The snapshot grows with the live state and the request table, which have limits.
It travels at [up to 48 chunks](history-fetch.md) of 128 KiB per round trip and shard loop.

**Archives (simulator seed 29).** Expired events came at one page per two round trips, which had sufficed for a damaged block. A replacement with a short retention
period missed the progress limit. The archive is now streamed like the rest, and a peer that lacks the events says so.

**Window (simulator seed 32001070 at f28fff29).** A replacement missed the progress limit while it fetched 24,000 events without a stall: eight pages per round trip
of 70 ms were the limit, which is 15 MB/s per shard at the production page size. The window to another site is now 16 pages, and the seed passes with only that change.
A narrow real link was not measured.

**Real processes, one run.** Three local sites of one node and one shard had 218,360 events. The replacement imported 48,094 of them, which is the
first window of each log and the events after the snapshot, and fetched the others in 95 pages. Its export equalled a survivor's byte for byte.
