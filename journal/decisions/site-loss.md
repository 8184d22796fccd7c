# Finishing what a lost site leaves behind

## Orders that waited there

Only an order's own site held it, so one that was queued or resting at a lost site never ended.

| Option | Verdict |
|---|---|
| The client library ends it when it learns the cut-off | Misses a restarted application, FIX, drop copies, status queries and exports |
| A survivor scans the lost site's history | Linear in the history, and a resting order can be older than the retention period |
| **Every site follows the others' waiting orders, and the successor logs their expiry** | Chosen. About one order in a hundred waits, so imports barely notice |

My first version followed only queued and resting orders. A review found that a log can also close between two fills of one order.
No survivor can answer for an order whose first event was lost too, so the library ends that one. The simulator had excused every
request at a lost site; it now demands an outcome for every order. Orders imported under rules version 1 are not followed.

## Cut-offs inside an order

A log could close between two fills of a FOK order. A flag on each fill below the minimum would be exact, but needs a new rules version.
The importer instead holds a partial fill back until the next event that cannot belong to the same match, or until the source's heartbeat
shows that its log ends there. My first version let an `IMPORTED` event end a match only once its dependencies were met. Seed 4 deadlocked,
because those dependencies included the held fill.

That left a match above 1 MB, the size of a command. `LargeMatchTest` reproduces it.

| Option | Verdict |
|---|---|
| Receive the whole match, then propose it as several commands | A change of leader between them still splits it |
| Stage the parts in the replicated state, and import them with the last | Exact, but needs a new snapshot format, which 0.3.0 cannot read during an upgrade, and a shard could stage 2,097,152 fills |
| The leader refuses a large order before it is logged | Needs no version, but misses an order that rests while the book grows |
| **The engine expires an order that needs over 4,096 fills to reach its minimum** | Chosen. It also refuses the FOK orders between that and 1 MB, which used to fill |

A fill with its transfer and release takes at most 201 bytes, so 4,096 fit in one command. Later fills are unlimited and may be split. The
reason is the existing `QUANTITY_LIMIT`, because clients and sites of 0.3.0 decode the event. Only a book of over 4,096 postings is walked twice.

The limit alone was not enough. No event separates the partial fills of resting orders that one arrival of quota fills, so the importer
took them for one match, and split it at 1 MB inside any of them. It now ends a command before an order's first fill.

The limit is rules version 3, at which 0.3.0 stops. Each node asks the nodes of its site for their versions, and a leader logs 3 once all have
it. Asking only the group's members would let placement add an old node later. The agreed version is kept in the shard's state, not in reference
data, which a restarted node can have later than its first leadership. It follows the last value of the snapshot's scalar table, where 0.3.0 does not read.

## A second site lost before the join is complete

A join needed both survivors' votes, and a retirement needed the joined site's, so neither could finish. Refusing the retirement,
as the CLI did, helps nobody whose site is really gone.

The last site must not close a log alone: its peer may only be cut off, and be doing the same. So it votes for the join by proxy,
and the retirement then has its two voters as usual. The proxy vote waits until the replacement has stopped importing from the lost
site and holds nothing more of its log, because the replacement may have the real vote. The lost site's reserve goes into doubt:
until its own vote, it releases reserve without a peer. `SiteReplacementScenarioTest` has it sell all of that while it is cut off.
The Spin model does not cover joins.

My first version waited for the survivor's `SITE_RETIRED` event, which the engine withholds until the join is complete. The
replacement now learns of the retirement from heartbeats.

## A replacement that filled its predecessor's share

A closed log moves its site's shares into doubt lazily, posting by posting. The matcher read shares without catching up, because that could
only raise them. At a replacement it lowers them. In seed 818 an order came before the first scan, and the escrow check stopped the node.
Scanning everything at the join would block the loop, and change the events of existing logs. The matcher now passes over such a posting,
under every rules version, so a log that stopped an earlier release can be applied.

## Replacement after retention

A replacement replays every log from its first event, so it waited forever once one was archived, and the simulator never combined
the two. The manual procedure needed retention turned off and a rolling restart. Senders now read the archive.

Seed 17520 on acbafa8 still stalled on `archive_missing` after all archives were merged. The manual said to keep the larger of two
files with one name, and the simulator did. But replicas seal blocks at different events, and a power loss leaves a torn tail behind
a segment's end, so the larger file can hold fewer events. A node could also overwrite its own archived file with a shorter one after
a rebuild. Archived names now include the last index, and the reader accepts numbered copies. With only that change, the seed passes
on acbafa8.

Starting from a survivor's snapshot would need no archive, and would be far quicker on a long history. It was [built later](snapshot-first-recovery.md). The obstacles: the state is
specific to its site, and a survivor does not know which request ids the lost site had used, so an old retry could run twice.

## Uncommitted entries that fill the write-ahead log

A checkpoint rewrites a group's unapplied entries. With more of those than the log holds, it frees nothing, and a re-elected leader
cannot write the entry that would commit them. `LogCapacityScenarioTest` reproduces that stall. Limiting what Raft *writes* would
deadlock in the same way, so the leader holds entries back before Raft sees them, beyond a quarter of the log divided by the
number of shards: 4 MiB by default.
