# A resent cancel got CANCEL_PENDING and no final report

**Found by** the simulator, in seed 900,035.

**Cause.** The order's site had answered a cancel that was sent ahead of the log, so `CANCELLED` had a lower timestamp than `CANCEL_PENDING`. A repeated answer then ends with
`CancelEnded`, on which the library reads the final report. It did so only for a cancel in its table of accepted ones. A failover in the middle of the repeated answer emptied that table,
and the next copy's `CANCEL_PENDING` was dropped as already delivered, so nothing added the cancel again. A `CancelEnded` from the stream that overtook the repeated answer was ignored too.

**Fix.** `CancelEnded` applies to every cancel that is not final.

Seed 923,622 had a second cause. The other site's `CANCELLED` had the very timestamp of `CANCEL_PENDING`, and was dropped as already delivered. A final report never is now.

**Test.** `ResentCancelTest`. **Cost.** Nothing.
