# Failures in the last checks of release 0.6.0

**Open.** Found by the simulator and the audit. No checker was changed for them.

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
