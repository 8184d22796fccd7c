# A retirement ran forwarded amends in reverse

**Found by** an independent tester (a model).

**How it showed.** While a posting's home was down, one session reduced it to 400 and then repriced it. At the retirement the reprice ran first, the reduction was
rejected as `STALE_AMEND`, and 600 filled.

**Cause.** The new home found inherited requests by a scan in descending row order. A new amend could also overtake that scan.

**Fix** (rules version 5). The closure queues the inherited amends in timestamp order. Until that queue is empty, a new amend is logged as pending and waits behind them.

**Tests.** `InheritedPostingScenarioTest.inheritedAmendsRunInTheOrderOfTheirLog` and `InheritedAmendBacklogTest`.

**Cost.** The entry that closes a log visits every pending request once, outside the work budget.
