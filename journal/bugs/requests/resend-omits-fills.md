# A resend completed without its earlier fills

Found by an independent tester (a model). An application resumed after the first of three fills and resent the order. The outcome had 200 of 300.

**Cause.** The stream delivered the later fills before the node repeated the first. They ended the pending request, so the repeated fill was dropped.

**Fix.** A pending order stays until its repeated reports reach its streamed ones (`RepeatedAnswer`). A handle sorts its reports, and completes only when
its fills add up to their cumulative total. A new fill that overtook the repeat of `RESTING` had the same cause, and left the outcome incomplete.

**Test.** `RequestHandleTest.aResendWaitsForTheFillsThatPrecedeItsStream`.

**Cost.** None.
