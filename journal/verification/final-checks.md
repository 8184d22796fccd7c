# Failures in the last checks of release 0.6.0

Found by the simulator and the audit. No checker was changed for them in that release. Since then, the request that ran twice and the audit's alarms have proved to be
[faults of the checkers](deadline-and-resend-checkers.md), the cancelled posting a fault of [numbered closes](../decisions/close-ids.md), and
[the rule on ages is gone](checkers-without-clocks.md).

## Simulator

| Seeds | Commit | Failure | What is known |
|---|---|---|---|
| 5,300,059 | fe5de43 | A request ran twice | Not traced. The second run was at a replacement site, and filled nothing |
| 7,007,554 | 14abf2c | A posting that follows every close and disable is cancelled by one | Not traced |
| 7,004,658; 7,006,085; 7,011,522; 7,019,499; 8,000,820 | 14abf2c; the last on fe5de43 | A mass cancel's age exceeds its deferral | Not traced. Since e455727 a deferred copy takes the age of an awaited one, which the checker does not expect. 12,000 seeds before that commit had no such failure |
| 7,011,560 | 14abf2c | A node's rollback check has not ended at the progress limit | Not traced |
| 7,001,949 | 14abf2c | A subscriber misses the progress limit | It resembles [the other long runs](throttle-counted-reads.md) |
| 6,010,564 | 1f34654 | A mass cancel ends as `OUTCOME_UNKNOWN` | [Its id was evicted](../bugs/cancels/resent-mass-cancel-is-evicted.md) |

## The audit at peak load

`audit/run --rate 150000 --lose-site c` failed on 14abf2c, with seed 1799522115253: `FILL_FOLLOWS_PRIORITY` 2,352 times, `ORDER_TAKES_LOCAL_SHARE` 803 times and
`SOLD_OUT_IS_TRUE` 70 times. Every other rule passed. The nine printed cases are within 2 s of the heal of a partition.

Four of their postings were looked up in the history. Each dealer had already sent a cancel or mass cancel. In two cases the site logged that cancel just after the order, within
the same millisecond. The likely cause is that a cancel that overtakes a backlog stops its target before it has an event, while `CancelTimes` counts from events. The other alarms were not examined.

## All runs

These runs are of release 0.6.0, on one 32-core host.

| Test | Commit | Result |
|---|---|---|
| Simulator, 20,000 seeds from 7,000,000 | 14abf2c | **Seven failed** |
| Simulator, 2,000 seeds from 8,000,000 | fe5de43 | **One failed** |
| 41 planted bugs | fe5de43 | All are caught within 400 seeds |
| The audit at 150,000 requests/s, with a retirement | 14abf2c | **Failed** three matching rules; the rules of the five guarantees passed |
| An upgrade from 0.5.0 at 1,000 requests/s | fe5de43 | Passed |

These tests were last run on release 0.5.0 (commit 98aa686), on virtual machines.

| Test | Result |
|---|---|
| Two audits on nine 6-core machines, with and without io_uring, at about 138,000 requests/s for 80 s: power loss of a node and a site, a clock 2 s fast, a partition, and a retirement under load | Both passed |
| A site cut off for ten minutes, at 5,000 requests/s on one 8-core machine | Passed |
| The same at 12,000 requests/s on nine machines | **Failed, and proves nothing:** by mistake, the cut was healed only after the check |
| An upgrade from 0.4.0 (commit 22fcc78) at 5,000 requests/s, with link faults, the client of 0.4.0 and this release's FIX gateway | Passed |
| Groups of five, at 3,000 requests/s | Passed |
| A lost and replaced site at 5,000 requests/s, with `fix`, `export`, `stalls` and `instruments` | Passed |

In this release, `fill-after-quota-wait` and `missed-disable-is-skipped` need over 200 seeds, and a search of several hundred missed `retirement-revokes-cancel`. `CheckersTest` and `ClusterCheckersTest` fire their checkers directly.

[The journal of the audit](audit.md#the-pass-on-98aa686) has the number of checks of each promise, and what was not audited.
