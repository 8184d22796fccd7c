# A posting from just before a disable filled at the heal

**Found by.** An independent tester (a model).

**Symptom.** A dealer posted at site c just after it was cut off, was disabled at site a 0.3 s later, and was enabled before the heal.
Site a imported the posting and filled it.

**Cause.** The [cut-off](missed-change-with-equal-number.md) covers other sites' postings only through 1 s before the change, because a later
one might follow its end.

**First fix.** The end extended that cut-off through 1 s after the change, but not past 1 s before the end itself. A disable of under 2 s left a gap,
because a site with a slower clock gives the same timestamp to a posting that follows the enable. A site without a valid clock also capped the cut-off at its last event.

**Fix.** A site logs `CUTOFFS_APPLIED`, with the change's site and sequence number, before its first posting that follows a disable or a close that cancels postings.
Every site covers the postings before that event, through 1 s after the change: exactly those that their own site ends. The second cut-off at the end is gone.

**Tests.** `OperatorWatermarkTest`, and `MissedChangeScenarioTest.operatorsSiteDoesNotFillAPostingFromJustBeforeABriefDisable`.

**Cost.** One event type from rules version 5, and a row per disabled account and operator's site.
