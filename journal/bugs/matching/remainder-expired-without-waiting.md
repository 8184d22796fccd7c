# An order's remainder expired without its quota wait

**Found by** an independent tester (a model), on real processes without a fault.

**Symptom.** 60 were offered at 100, of which 20 were local, and 100 at 101 with a minimum of 100. An IOC order for 140 with a minimum of 80 and a quota wait of 2 s
filled 120, and expired at once as `NO_LOCAL_QUOTA` while the peers held 40.

**Cause.** The plan for the better price missed the order's minimum, so the order matched without price protection. That reached the minimum, but nothing planned again.

**Fix.** From rules version 5, an order that reaches its minimum in that match plans a request for its remainder.

**Test.** `GatheringTest.orderThatReachesItsMinimumWithoutPriceProtectionGathersItsRemainder`.

**Cost.** One more plan for such an order.
