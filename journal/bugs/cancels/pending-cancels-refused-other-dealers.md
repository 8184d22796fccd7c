# One dealer's mass cancel during a cut stopped the others from posting

**Found by.** An independent tester (a model).

**Symptom.** A dealer with 36% of the rows sent one mass cancel while a site was cut off. Every other dealer got `OVERLOADED` until the
heal.

**Cause.** A cancelled posting keeps its row until the cancel is final, and gains up to three for pending requests. These counted against
every account.

**Fix.** Pending requests of other accounts count only against cancels that stop nothing, up to twice the limit. A cap on the rows that
count for each account was rejected: two large dealers would still have taken all.

**Test.** `MemoryGuardTest.pendingMassCancelOfOneDealerLeavesRoomForAnother` and `pendingCancelsOfSeveralAccountsLeaveRoomForAnother`.

**Cost.** During a cut, a node can hold its limit of postings beside the pending requests, and so uses more native memory.
