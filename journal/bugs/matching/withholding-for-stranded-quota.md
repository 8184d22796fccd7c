# An order that could not fill withheld quota from a connected site

**Found by.** An independent tester (a model).

**Symptom.** A bid at 99 that waited for a cut-off site kept 5,122 units at 101 from another site's order.

**Cause.** The granter counted unreachable quota as obtainable, and withheld quota above the older order's limit.

**Fix.** An order counts only if the reachable sites can fill it, and only for quota within its limit.

**Test.** `ContendedQuotaTest.olderOrderWithholdsNothingAboveItsLimit` and `olderOrderThatNeedsStrandedQuotaWithholdsNothing`.

**Cost.** None beyond rules version 5.
