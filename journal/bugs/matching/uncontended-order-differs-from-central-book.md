# An uncontended order got other fills than one central book gives

A tester (a model) found that 5 of 15,589 such orders differed. Its generator was not kept, so those five cannot be replayed. `CentralBookRun` adds bursts, amends,
cancels, lots, unequal links and orders that follow each other at once. With its first version, 41 orders differed in 1,000 seeds, beside 9,521 that waited and agreed.

| Orders | Cause | Fix |
|---|---|---|
| 35 | After a burst, the forecast of the peers' demand forbade claims. The order took its local shares and queued for the rest, or expired at once | [A new order ends at once or takes nothing](../../decisions/whole-fills.md#competition-is-observed-not-forecast) |
| 3 | Claims were matched to fills by their quantity. With two equal ones, a fill ended the wrong claim, and a repeat restored it. The other one outlived its order, and the next order left part of a posting to it | A claim carries `order_key`, a hash of its order's ids |
| 3 | With minimums, a greedy match of fewer holdings can succeed where that of all holdings fails. An order without a central fill went on to match its local shares | The central match is final |

**Tests.** `WholeFillTest.blockThatQueuesAfterAPeersBurstGetsOneFill`, `cancelEndsOnlyTheClaimOfItsOwnOrderAmongEqualQuantities` and
`restingOrderTakesNoLocalShareThatOneBookWouldNotGiveIt`, and `CentralBookPropertyTest`.

**After the fixes,** none of 236,985 orders that waited and filled differed, in 20,000 new seeds from 7,000,000. The engine's CPU time on `open` is unchanged: `CommandLogBenchmark`
ran both builds on one CPU, three times, and their last two of five rounds differed by −1.3 to +0.9%.
