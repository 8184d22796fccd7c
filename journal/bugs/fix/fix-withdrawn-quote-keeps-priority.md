# A withdrawn FIX quote kept its time priority

An independent tester (a model) found it before 0.6.0. A dealer withdrew its offer, another dealer posted at that price, and the first quoted
again 1 s later. The next order traded with the first.

**Cause.** Each new side named the last one as its predecessor, even if an earlier message had ended that.

**Fix.** A side names only the one that the same message cancels. The audit's priority check now also reads `PRIORITY_INHERITED`; it would have
called a right fill a violation.

**Test.** `QuoteOutcomeTest.onlyASideThatWasNeverWithdrawnPassesOnItsTimePriority` and `PriorityCheckTest.ranksPostingByItsInheritedPriority`.

**Cost.** Nothing. The venue's own rule is unchanged, so a client of the binary protocol can still wait up to 2 s between its cancel and its posting.

That window was reviewed again, and is the [documented rule](../../../docs/integrating/matching.md#priority-and-price), which `ReplacementTest` checks. The FIX gateway is itself a binary client. If its node fails between
its cancel and its posting, the shard gets the same commands at the same times as from a dealer who waits, and the unchanged quote is promised its priority.
