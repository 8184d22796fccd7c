# A cancel's early acceptance was delivered twice

Found by an independent tester (a model). With reports paused and a reconnection, `onReport` got the same `CANCEL_PENDING` twice.

**Cause.** That report has no position, so only its pending request deduplicated it. The library's repeat of an accepted cancel made the request pending again.

**Fix.** The report is dropped if the listener has already heard of this site's acceptance.

**Test.** `ResendTest.anEarlyAcceptanceOfACancelIsDeliveredOnceAcrossReconnections`.

**Cost.** None.
