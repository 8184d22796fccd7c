# A trading day under the risk controls

A tester (a model) that wrote none of the controls ran a day from the manual: nine real nodes with 8 shards on four CPUs, and proxies with a round trip of 40 ms between the sites.
It recorded each call and answer. All 1,515 fills that Python clients had seen by the close were in `trades export` with the same price and quantity; the export's other four were those of the command line, Java and FIX.

| Promise | What was done | Result |
|---|---|---|
| The band and the maximum order value hold, and a value may equal its limit | Postings at each edge and one step beyond it, amends, and orders through Python, the command line and FIX | Held. The home's refusal of an amend has the reason without the rule; the manual now says so |
| The sites together never exceed a limit, and a firm can use nearly all | Random buys and sells of 16 instruments at three sites, limit 500,000,000 | 499,954,908 |
| One order can use the whole limit | Limit 90,000,000 | 89,999,999.21 filled in 133 ms; one unit more expired |
| Each interface gets `DAILY_VALUE_LIMIT` | Command line, Java, Python and FIX; two resting FIX orders with room for one | Held |
| A failover loses nothing | SIGKILL of one node in each site under load, limit 600,000,000 | 599,996,625 |
| A lowered limit holds | 900,000,000 lowered to 700,000,000 while site c was cut off and traded, then the heal | 699,915,286 |
| A restart loses nothing | SIGKILL of all nine | The same figures in `firms list` |
| A new day has a new limit | A time zone that starts the next day, loaded while c was cut off | Sites a and b filled 460,143,750 of their two thirds, and all three 699,822,320 of 700,000,000 after the heal |
| Schedule, pre-open, close, `positions`, backup and restore | As the manual describes | Held, but for [`firms list` after the restore](../bugs/commands/remaining-limit-after-restore.md) |

A midnight by the clock and a site's replacement were left to the simulator.

With the lowered limit and c cut off, site a filled all 66,654,559 that a and b could use, and all 48 orders at b expired. A site can fill only while it holds more than it withholds, and of two
sites that wait, the first in the alphabet wins.

A restored venue gives limited firms no allowance on the day of the restore. That stays: the lost venue may have used the whole limit after the backup, so any allowance could exceed it.

## Checkers

- The quote protection checker was right at seeds 305 and 32001086: [duplicated messages counted twice](../bugs/matching/duplicated-sum-triggers-quote-protection.md).
- `RiskRulesChecker` was wrong at seed 380, where it valued a sell at its higher fill price. The first correction used the workload's lowest price instead, and so would have passed a sell
  that only its own price takes over the maximum. The checker now values each order at the terms in its first event, and each fill as a part of its posting.
- `OperatorChangeChecker` was wrong at seed 311. It took a site's newest reference data to be that with the highest sum of sequences, which was the lost predecessor's, although the
  replacement's nodes had the close that it missed. It now prefers the later incarnation, so it also no longer credits a replacement with lost changes. Nobody else has reviewed this correction.
