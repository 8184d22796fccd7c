# A blocked posting expired the orders of a limited firm

A review of the code (a model) suspected it, and an independent tester (a model) showed it.

**Symptom.** A sell worth 990,000 of an unused limit of 1,000,000 expired as `DAILY_VALUE_LIMIT`, because a dealer that blocks the firm bid 102 for one unit. A blocked offer also expired a resting buy in a partition.
Either told the trader of a price that its book hides.

**Cause.** `AllowanceGate` took the best price of the whole book, both to value a sell and to decide that an order could fill.

**Fix.** If that price leaves no room, the gate walks to the first posting that is not blocked, of the same firm, withdrawn or above the order's size. The walk has the search limit of a match, and is charged to the account.
A resting order that can trade nothing is not checked at all. An order with room for the whole book's price, which is nearly every order, walks nothing.

**Tests.** `DailyLimitScenarioTest.blockedBidDoesNotRaiseTheValueOfASell` and `blockedOfferExpiresNoRestingOrder`.
