# A trader's replace was acknowledged, and the order then cancelled

An independent tester (a model) found it in 0.5.0. A replace whose remainder was below the instrument's minimum got 150=5 and then
150=4.

**Cause.** Nothing was checked before the old order was cancelled, and 150=5 was sent before the venue had seen the new one.

**Fix.** The remainder is checked against the instrument's rules and halt first. 150=5 follows the venue's first report of the new
order. If the venue refuses it, the client gets 150=4 and an OrderCancelReject.

**Test.** `UnintendedTradesTest.aReplaceThatTheVenueWouldRejectLeavesTheOrderLive`, `TraderReplaceTest`.

**Cost.** A replace takes a query, and its answer one more request's time.
