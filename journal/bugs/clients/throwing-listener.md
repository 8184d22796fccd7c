# A listener that threw made orders trade twice

Found by an independent tester (a model). `onRejected` threw once during `moveToSite`. The other unanswered orders went to the new site and filled again.

**Cause.** The exception ended the loop that abandons the orders, after the new site's links were installed. Closing, failover and the loss of a site call the listener in the same way.

**Fix.** `GuardedListener` logs whatever a call of the application's listener or book consumer throws, and the session continues.

**Test.** `RequestHandleTest.aMoveSendsNoOrderToTheNewSiteIfTheListenerThrows`.

**Cost.** An exception from `onReport` no longer causes a reconnection. That never repeated the report.
