# A posting from just before a disable filled at the heal

**Found by.** An independent tester (a model).

**Symptom.** A dealer posted at site c just after it was cut off, was disabled at site a 0.3 s later, and was enabled before the heal.
Site a imported the posting and filled it.

**Cause.** The [cut-off](missed-change-with-equal-number.md) covers other sites' postings only through 1 s before the change, because a later
one might follow its end.

**Fix.** The end extends that cut-off through 1 s after the change, but not past 1 s before the end itself.

**Test.** `MissedChangeScenarioTest.operatorsSiteDoesNotFillAPostingFromJustBeforeTheChange`.

**Cost.** One field in the cut-off command, and one more such command per enable, or resume of a close that cancels postings.

**Open.** A disable that lasts under 2 s leaves part of that second uncovered until the posting's own site cancels it
(`operatorsSiteDoesNotFillAPostingFromJustBeforeABriefDisable`). A site with a slower clock gives the same timestamp to a posting that
follows the enable, which must stay live. Telling them apart needs events that name the changes they follow, which was not attempted.
