# One account's mass cancels kept other accounts' postings held

**Found by** an independent tester (a model). With a site 3 s behind, a spared posting stayed suspended while another dealer kept sending mass cancels.

**Cause.** Only the first scope in the queue was decided, and each mass cancel postponed its decision.

**Fix.** Such a scope moves to the end of the queue.

**Test.** `HeldPostingTest`. A version whose posting was to be cancelled passed without the fix, because the lagging site cancelled it.

**Cost.** Nothing.
