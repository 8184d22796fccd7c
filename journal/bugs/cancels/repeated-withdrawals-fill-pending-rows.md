# A burst of mass cancels used up the rows for withdrawals

**Found by.** The simulator, in 2 of 600 seeds, once its workload had bursts of mass cancels.

**Symptom.** A session had moved away from a site with unanswered orders, and that site was cut off. In one seed, a withdrawal was not logged, and its
order ran after the mass cancel. In the other, a mass cancel was retried for 30 s and ended as `OUTCOME_UNKNOWN`.

**Cause.** Each mass cancel names such an order until its cancel is final. The shard recognized the repeat only by its request table. Once that had
evicted the target, every mass cancel logged another pending tombstone: about ten per target in both seeds. Withdrawals are refused at the row limit.

**Fix.** From rules version 5, a withdrawal logs nothing if a tombstone of its target is pending.

**Test.** `WithdrawalLimitTest.laterMassCancelsAddNoRowForATargetThatIsAlreadyWithdrawn`.

**Cost.** Nothing.
