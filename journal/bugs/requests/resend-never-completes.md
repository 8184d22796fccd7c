# The resend of a cancelled or resting order never completed

Found by an independent tester (a model). `getOutcome()` stayed incomplete for the resend of an order that was cancelled while queued, and for the second resend of a resting order.

**Cause.** A repeated `CANCELLED` carries the cancel's id, and was matched by that alone. A repeated `RESTING` leaves its request pending, so the next copy was not sent.
The timeout then removed the request silently, as it did one whose repeated answer a failure had interrupted.

**Fix.** `CANCELLED` is also matched by its target. A copy that follows a repeated answer is sent and gets the whole answer. An interrupted answer times out as `OUTCOME_UNKNOWN`.

**Test.** `RequestHandleTest.aResendOfACancelledOrderCompletes` and `everyResendOfARestingOrderCompletes`.

**Cost.** None.
