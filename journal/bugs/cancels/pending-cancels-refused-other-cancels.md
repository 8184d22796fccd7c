# Mass cancels during a cut got another dealer's cancels refused

**Found by.** An independent tester (a model).

**Symptom.** Eight dealers with 64% of the rows each sent one mass cancel during a cut. A dealer with 100 postings then got `OVERLOADED` for the cancel of a
posting that it had sent to the cut-off site, and `OUTCOME_UNKNOWN` for a mass cancel that named one.

**Cause.** Each cancelled posting gains about two rows of pending requests. They [no longer counted](pending-cancels-refused-other-dealers.md) against
new postings, but still against cancels of unknown targets, and now [against withdrawals](withdrawals-bypassed-the-row-limit.md) too.

**Fix.** Against such a cancel, three pending rows for each other row are uncounted. Leaving all of them uncounted was rejected: cancels of unknown
targets would have no bound.

**First attempt.** It left two uncounted. But a posting that is cancelled away from its home, by a mass cancel and singly, gains three. With three quarters
of a node's limit in that state, such cancels were still refused. It also let cancels [take the rows of postings](unknown-cancels-take-posting-rows.md).

**Test.** `MemoryGuardTest.pendingCancelsOfPostingsLeaveRoomForCancelsOfUnknownTargets` and `RemotePostingCancelTest`.

**Cost.** During a cut, cancels of unknown targets can take two more rows for each posting than an empty node admits.

**Limit.** One shard still refuses them at 2,097,152 pending requests, whatever the heap.
