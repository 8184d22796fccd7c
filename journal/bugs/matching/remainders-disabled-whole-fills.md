# Unfillable remainders turned off whole fills

An independent tester (a model) found it on real processes, with no fault.

**Symptom.** Beside nine resting remainders below the minimum fill quantity, a buy of 2,500,000 against 6,000,000 got 2,000,000 and `SOLD_OUT`.

**Cause.** The limit of 8 competing orders counted every resting order that reached the best price.

**Fix.** It counts only earlier orders that have an outstanding request or await allowance, and is 16. A resting order that polls for unreachable quota no longer counts as gathering. A higher limit alone would only have moved the bug.

**Cost.** A book keeps up to 32 claims of its peers instead of 8.

**Test.** `ContendedClaimTest.remaindersThatCanNeverFillAreNoRivals`.
