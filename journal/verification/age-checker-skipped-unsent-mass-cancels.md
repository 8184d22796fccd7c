# The simulator did not bound the age of a mass cancel without a recorded send

**Found by** an independent reviewer (a model), by reading. No run showed it.

**Cause.** When the bound moved from `WithdrawalChecker` to `MassCancelAgeChecker`, it lost its default for a missing send time.

**Fix.** Such a mass cancel may have no age at all. The old rule allowed its deferral.

**Test.** `CheckersTest.ageOfAMassCancelWithoutARecordedSendIsCaught`.

Two earlier tightenings had never been seen to fire: a later request does not account for an early mass cancel, and a close that keeps postings does not
waive the margin of one that cancels them. `ClusterCheckersTest` now has a case for each, which fails without that rule.
