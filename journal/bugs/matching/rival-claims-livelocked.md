# Rival claims livelocked under a minimum fill quantity

An independent tester (a model) found it on real processes, with no fault.

**Symptom.** Two FOK orders for 5,000,000 at two sites both expired against 10,000,000, after up to 44 transfers.

**Cause.** A fill needs its quantity plus the minimum fill quantity at its site, but a claim withheld only the quantity. The site passed the rest to the younger claim before its own order ran.

**Fix.** A site keeps its earlier claims' quantity and margin until they have filled; see [the decision](../../decisions/contended-claims.md). Asking for exactly the quantity is no option, because a move cannot be below the minimum.

**Cost.** A younger order that needs all the rest fills half a round trip after the older.

**Tests.** `ContendedClaimTest.rivalBlocksFillInOrderUnderAMinimumFillQuantity` and `CentralBookPropertyTest`.
