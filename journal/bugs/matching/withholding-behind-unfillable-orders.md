# Unfillable orders hid an older order from the granter

**Found by.** An independent tester (a model).

**Symptom.** Behind 32 unfillable resting orders, three sites swapped a block and none filled it.

**Cause.** The granter examined only the first 32 waiting orders by price.

**Fix.** Each book also lists its gathering orders by age, and the granter examines the 32 oldest. Withholding whenever the search is
incomplete was rejected: two sites could then withhold from each other for ever.

**Test.** `ContendedQuotaTest.oldestOrderKeepsTheBlockBehindUnfillableOrders`.

**Cost.** A third tree node in each waiting order's row. Rules version 5.
