# One account's withdrawals took all rows of a node

**Found by.** An independent tester (a model).

**Symptom.** During a cut, 400,000 withdrawals of unknown ids at all sites were accepted at a limit of 335,544 rows. Other dealers then got
`OVERLOADED`.

**Cause.** The leader checked a withdrawal only against the table of deferred cancels, but it takes a row among the pending requests.

**Fix.** It is checked like a cancel of an unknown target, against a limit that is a quarter of the rows higher, so that such cancels cannot
take its room. The mass cancel itself still runs, and is not reported as accepted until its withdrawals are.

**Test.** `MemoryGuardTest.withdrawalsAtAllSitesAreBoundedAndHaveMoreRoomThanCancels`.

**Cost.** An account beyond that limit gets `OUTCOME_UNKNOWN` for a mass cancel that names requests at other sites.
