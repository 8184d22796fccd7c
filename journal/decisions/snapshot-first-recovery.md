# Starting from a snapshot

## Problem

A new replica copied all retained history before it voted: 22 minutes per billion events and shard loop on a busy node. The design
target is a billion events a day for a year. All that time the group had no spare voter.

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
