# How are trades and open orders reported?

Release 0.6.0 had only the raw history: 41 columns, no filter, and in one trial 612 fills among 116,077 events. No query listed open orders, so a
restarted dealer sent 2,000 quota queries. Compliance needed the role that also halts the venue, and an operator could not cancel one posting.
The constraint was that nothing may be added to the order path.

## Trades

| Option | Why not, or why |
|---|---|
| Filter `history export` in the client | No change at the nodes, but it moves every event as JSON, and `--date` needs a cursor for the start of the day |
| A table of trades or positions in the engine | Instant positions, but a cache miss per fill on the order path, and state that grows with accounts times instruments |
| A page of merged fills, like `HistoryQuery` | The merge reads three logs and drops what lies beyond the shortest. With a selective filter, a log without a match has no bound, so a read of one day scans to the end of history |
| **A page of one origin log between two positions** | Chosen. No merge at the node, and the end of the range is exact. The client merges 192 logs by time, which also gives a file in time order across shards |

These were compared by reading the code; only the last was built. The start of a day needs no search of its own: the history's segment names and block headers skip to a
`minTimestamp`. A firm becomes the set of its accounts, so the blocks' Bloom filters apply. The shard loop only starts a read, under the budget of all queries, and a background task encodes the page.
Each page carries the names of its own parties. A trader therefore learns the firms that it has traded with, and no list of accounts.

**What "complete" means.** The first idea was the newest timestamp that the site has. An idle site in a partition has only old ones, so that export could have looked complete
while another site traded. The bound is instead the leaders' present, and every shard's frontier must pass it. That costs a marker event and a round trip, and proves that every site was heard.

**Status.** A fill that is lost with its site cannot be listed as void, because the survivors never had it. So the default export has only confirmed trades, and `--partial` marks those that can still vanish.
A bust will be a later row with the same fill id, which is why the manual tells readers now that the last row holds. `Positions` refuses a status that it does not know.

## Open requests

Postings and local orders already have a list per account, so a dealer's page costs only its own rows. A list is rotated by sweeps and cannot hold a cursor, so an account with over 1,024 rows
in one shard falls back to a scan by row number, as an operator's query does. Other sites' orders have no list, and adding one would cost every import. The scan of that table is skipped when the
engine's row count of the account shows that it has none there.

## The operator's cancel

| Option | Why not, or why |
|---|---|
| An ordinary cancel in the account's name | It needs a request id of that account. That can collide, and it widens the range of evicted ids, which turns the account's own later ids into `OUTCOME_UNKNOWN` |
| A change in the control group | Listed by `mulberry changes`, but it needs a control leader, and that log is never compacted |
| **A query that proposes a command without an id** | Chosen. Request id 0 already means an unsolicited cancel to every client. The command does nothing unless its target is open, so it needs no deduplication, and a mistyped id leaves no tombstone |

The client repeats the query until the target's state shows the effect, which is also its failover. The gateway's command queues are untouched. An `OPERATOR_CANCEL` event records who gave it.
A shard that may not log ignores the command instead of deferring it, because a deferred cancel has no room for the operator's id. Such a shard fills nothing, and the cancel is not acknowledged.

## Firms

The writer site numbers firms densely from 1, in the change that defines their first account. So an id is equal at all sites, and can index a matrix of permissions or a table of limits.
0 means none. Accounts without a firm are unrelated, so a rule such as "a firm never trades with itself" must skip 0.

A firm that could change would need a time of effect that all sites agree on, for reports and later for live postings and spent limits. Control changes have no position in the shards' history,
so the choice was between stamping the firm into each fill and making it permanent. It is permanent, like a role. The one exception is its first assignment, which accounts of earlier releases need.
A viewer with a firm is refused: an operator would expect it to see only that firm, and it would see all.

## Checks

`ReportWorkload` reads as an operator, a viewer, a dealer or a trader in every seed. Its first run failed 18 seeds for a wrong reason: the operator cancelled the postings of the final verification.

## Speed

[Performance](../../docs/internals/performance.md#reports-and-python) has the table. Lists, and a period without trades, did not grow with ten times the data. The largest gap was between reading 1.1 million
trades (4.8 s) and exporting them as JSON (15.8 s, of which 3.5 s start the JVM).

| Attempt | Result |
|---|---|
| Format batches on three threads | 16.8 and 36.5 s before, 16.5 and 40.7 s after, alternately on four saturated CPUs. No gain could be shown, so it was dropped. It may pay on an idle host |
| A streaming generator instead of a map per JSON row | Thread CPU for 1,048,576 rows without a cluster, alternately: 4.68, 4.66 and 4.84 s before, and 3.59, 4.27 and 4.57 s after, with equal output. Kept |

Two benchmark runs hung, and looked like lost fills. Both waited for a dealer's fills while an earlier run's postings had priority.
