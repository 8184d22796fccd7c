# Another mass cancel at the heal ended a held posting

**Found by** an independent tester (a model). Site a accepted two mass cancels while c was cut off. A repeat of the second [held](mass-cancel-repeat-without-age.md) a later posting at c, which the heal cancelled.

**Cause.** Each new mass cancel of a scope made the provisional cut-offs final, although an older one does not cover the held postings.

**Fix.** A mass cancel with a lower limit leaves the provisional one in its slot.

**Test.** `HeldPostingTest.otherMassCancelsThatArriveAtTheHealEndOnlyThePostingsThatPrecedeThem`. **Cost.** Nothing.
