# Where is a dealer's traded value counted?

In release 0.6.0 one trader bought 800,000,000 from one dealer in 1.5 s. A dealer wants its postings withdrawn once they trade a value within an interval. Its postings lie in 64 shards at three
sites, no shard sees another's fills, and no order may wait for a count.

The options were compared by reading the code; only the last two were built.

| Option | Why not, or why |
|---|---|
| The dealer's gateway counts its reports | It needs a connection, and does nothing at a partitioned site |
| Divide the limit among the shards | A real limit, but a 64th of it triggers |
| A second escrow | Exact, but orders would queue or fail for a dealer's limit that is not reached |
| A trigger as a control change | It has ids and spreads by itself, but that log is never compacted, and it needs the control leader |
| **Each shard counts its own fills** | Deterministic, and exact for a run on one instrument. Alone, it lets a list through 64 times |
| **Every node sums the leaders' fills and imports** | It sees the whole account within milliseconds. It is volatile, so the shards' count is its fallback |

## Triggers are numbers

Three nodes and a shard can notice one crossing together, and a leader can fail while the withdrawal spreads. So a site numbers an account's triggers, and everybody keeps the maximum. Two that notice
the same crossing compute the same number. A leader proposes whenever its node's number exceeds its engine's, and raises the node's from the engine's, so a trigger that one shard has committed
reaches all, even after a restart of the site. Values carry the number too, which keeps those from before a trigger out of the next count. One shard per account reports, so the dealer gets one report per site and not 64.

## Details that were wrong at first, or nearly

- **Withdraw at the fill.** A FOK order counts its fills and then makes them, so a withdrawal in between would leave it below its minimum and stop the replica. It follows the order's match.
- **Count imports by their timestamps.** Clocks differ by more than a short interval. A fill counts when it arrives, and its timestamp only excludes a partition's backlog.
- **Send sums every few milliseconds.** That wakes every control loop all day. A sum is sent when it reaches a sixteenth of the limit, and otherwise every 50 ms, which also bounds the error in value instead of time.

There is no lock-out after a trigger. It would need a state that all sites agree on and a command to end it, and a dealer that wants one stops posting.

## Checks

The simulator caught the planted bugs `shard-ignores-quote-protection`, `trigger-keeps-window` and `trigger-is-not-reported` at the first seed that has a protection. Its checker does not demand that
fills of several shards trigger, because a node's sum may be lost in a fault. `QuoteProtectionScenarioTest` shows that, across sites, in a partition and after the loss of a leader.
