# A resume token covered a loss that the listener had not been told of

**Found by** an independent tester (a model).

**Symptom.** A trader stored the token with each callback, and died between `onConfirmed` and `onHistoryLost`. After the resume it was never told that its fill of 50 was void.

**Cause.** `ReportStream` lowered the cursors to the cut-off before it confirmed the surviving fills. The venue repeats a cut-off only to a session whose cursors pass it, so the
confirmation's token had already consumed the loss.

**Fix.** A cursor moves immediately before the callback that it stands for. The same order was wrong in two more places:

- The `onRejected` of an id collision came after the cursor had passed the report that showed the collision, and before that report's callback.
- `RequestTracker` completed the futures of a confirmation or a loss before it called the listener, and a future's callback can take a token.

Calling `onHistoryLost` first was rejected: the FIX gateway and the futures void every fill that is unconfirmed at that point.

**Cost.** None.

**Tests.** `ReportStreamTest.aTokenStoredWithTheConfirmationOfACutoffStillAsksForTheLoss` and `aTokenStoredWithACollisionDoesNotCoverTheReportThatShowedIt`;
`MulberryClientTest.theListenerHearsOfAConfirmationAndALossBeforeTheirFuturesComplete`.
