# An order lost its priority while it fetched allowance, and one without allowance withheld quota

An independent tester (a model) found both on real processes, with no fault.

**Symptom.** A firm far below its limit rested a buy at 101. A younger buy at 100 took a fifth of the next posting, in 7 of 8 books. In the other case, an order of a firm that had used its limit
waited 10 s, and meanwhile five FOK orders of another firm got `NO_LOCAL_QUOTA` with the whole posting unsold.

**Cause.** An order that waited for allowance was an ordinary waiting order to the granter and to the sums of queued quantity, and no order at all to the review of its book. The first should hold only while
allowance can be expected, and so should the opposite of the second.

**Fix.** The wait has two phases. For two round trips plus 100 ms, and at most 250 ms, the order heads its book's *allowance queue*. Later attempts join that queue unless the best share covers them all,
and run in their order when it ends. After that the order *lacks allowance*, and competes for nothing.

| Option | Why not |
|---|---|
| Fetch allowance when an order begins to rest | It reserves allowance that the manual says a resting order does not take, and does nothing for IOC orders |
| Set aside the order's quantity, and let others match the rest | They would get the second-best price, although the order may still expire |
| Let every wait hold its book | A firm at its limit could keep a scarce book queued for over half of the time. So one overdue wait costs a firm its priority in that shard, until allowance arrives in time again |

The first version took only an order that outlived the first phase for overdue. A second independent tester (a model) cancelled and replaced an order every 200 ms, and 10 of 10 FOK orders of another firm
expired behind it. The phase now counts from the firm's first unserved wait in the shard (`firmAtItsLimitThatReplacesItsOrdersDelaysNoOther`).

That tester also showed a postponed order with a quota wait of 130 ms that paid a worse price, because it asked for quota only after its turn had come. A site now fetches what the queue lacks at the best price
as soon as an order joins it (`postponedOrderWithAShortWaitGetsTheBestPrice`).

**Cost.** A competing order can be queued for a few commits, or for up to 250 ms if the allowance comes from another site. An order in a shard without queues reads one more field.

**What remains.** Postings and cancels are never postponed, so an order that waits matches the book as it is then. The first version of the differential test did not allow for that, and failed in two of six seeds.

**Tests.** `LimitWithRoomScenarioTest` runs the same requests with and without a limit; three of its six seeds fail without the fix. `DailyLimitScenarioTest.restingOrderKeepsItsPriorityWhileItFetchesAllowanceFromOtherSites`
and `orderWithoutAllowanceWithholdsNoQuotaAndDelaysNoLaterOrder`.
