# getPendingSites was empty for an early CANCEL_PENDING

**Found by** an independent tester (a model).

**Symptom.** It said that no site lacked a cancel, while a partitioned site filled the posting.

**Cause.** An early acceptance has the position 0, which every site has passed.

**Fix.** That position is pending at every other site. A refusal would be as true, but would fail an application that asks about each answer.

**Cost.** None.

**Test.** `PartitionedDealerScenarioTest.earlyAcceptanceOfACancelIsPendingAtEveryOtherSite`.
