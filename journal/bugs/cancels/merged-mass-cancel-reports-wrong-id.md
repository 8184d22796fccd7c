# A posting is cancelled under the id of a mass cancel that preceded it

**Open.**

**Found by** the simulator, with seed 6010147 at commit 1f346549. It has not been shown on real processes.

**Symptom.** Site b accepted two mass cancels 0.3 s apart. Cut-off site c accepted a burst of other mass cancels of that scope, a repeat of b's second, and then
a posting. At the heal, b's first mass cancel rightly ended the posting, which was within its 1 s. Site c logged `CANCEL_PENDING` under the first id, but b
logged it under the second, which c had applied before the posting. Only the id is wrong.

**Cause.** `CancelScopes` keeps eight recent mass cancels of a scope. Importing c's burst evicts both of b's into one merged slot, and `mergeRecent` keeps only
the id that was merged last. `MergedMassCancels.checkAppliedAll` finds that c lacked a merged mass cancel, but does not return which, so `coverBySlots` raises
the cut-off under the slot's id. `MassCancels.coverLastEvent` avoids that only if a recent mass cancel covers the posting too.

**Fix.** None was attempted: the cause was found after the code freeze. The row at which `checkAppliedAll` stops has the id of a covering mass cancel, and the
cut-off could take that id. This changes logged events, so it depends on the rules version.

**Test.** `MergedMassCancelIdTest.cancelHasTheCoveringIdAfterBothMassCancelsAreMerged` is expected to fail. With seven other mass cancels instead of eight, the id is right.

**Since.** [Rules version 6](../../decisions/mass-cancel-on-arrival.md) removed the cause. `MassCancelArrivalTest` replaced the expected failure.
