# `close --cancel-postings` after a `close` cancelled nothing

**Found by.** An independent tester (a model), in a review of [numbered closes](repeated-close.md). No release has the fault.

**Symptom.** The second command reported that postings were cancelled, but they filled after the resume. The next plain `close` then
cancelled all postings. The same happened at a heal if only one side had given `--cancel-postings`.

**Cause.** A repeated close keeps its number, and a shard's leader proposed a close only when that number rose.

**Fix.** It also proposes one when the number of the last close that cancels postings rises. A new number for such a repeat would not have
covered the cut.

**Test.** `OperatorChangeScenarioTest.repeatedCloseCancelsThePostingsThatTheFirstKept` and
`closeKeepsPostingsAfterOneSideOfACutCancelledEarlierOnes`.

**Cost.** Nothing.
