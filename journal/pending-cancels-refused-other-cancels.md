# Mass cancels during a cut got another dealer's cancels refused

**Found by.** An independent tester (a model).

**Symptom.** Eight dealers with 64% of the rows each sent one mass cancel during a cut. A dealer with 100 postings then got `OVERLOADED` for the cancel of a
posting that it had sent to the cut-off site, and `OUTCOME_UNKNOWN` for a mass cancel that named one.

**Cause.** Each cancelled posting gains about two rows of pending requests. They [no longer counted](pending-cancels-refused-other-dealers.md) against
new postings, but still against cancels of unknown targets, and now [against withdrawals](withdrawals-bypassed-the-row-limit.md) too.

**Fix.** Against such a cancel, two pending rows for each other row are uncounted. Leaving all of them uncounted was rejected: cancels of unknown
targets could then take the room of postings again.

**Limit.** A posting that is cancelled at another site than its home can gain three rows. If that happens to three quarters of a node's limit, such cancels are still
refused, and withdrawals at seven eighths.

**Test.** `MemoryGuardTest.pendingCancelsOfPostingsLeaveRoomForCancelsOfUnknownTargets`.

**Cost.** During a cut, cancels of unknown targets can take two more rows for each posting. If many accounts flood a node that is over a quarter full,
their excess over twice the limit reduces the room for postings.

**Open.** A test in `RemotePostingCancelTest` that is expected to fail shows the limit above, with four fifths of the rows.
