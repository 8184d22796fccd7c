# A gap fill removed the FIX News that a site is unreachable

An independent tester (a model) found it in 0.7.0, with QuickFIX C++. The News followed a Logon while the engine had a gap, and the gateway's gap fill covered it.

**Cause.** The News is not stored, and only the books were [repeated after a resend](fix-gap-fill-hides-book.md).

**Fix.** The latest News of each site is repeated too. Storing it instead would resend an earlier connection's outdated News after a Logon. A dealer can now get the same News twice.

**Test.** `PartitionedQuoteTest.theNewsOfAnUnreachableSiteFollowsAGapFill`.
