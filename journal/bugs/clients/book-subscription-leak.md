# Cancelled book subscriptions counted against the limit

**Found by.** An independent tester (a model).

**Symptom.** After 4,096 subscriptions to an idle book, all cancelled, the account was refused as `OVERLOADED`.

**Cause.** The library unsubscribed only when the next update arrived.

**Fix.** It unsubscribes when the future ends.

**Test.** `QueryLifecycleTest.endedSubscriptionIsReleasedWithoutAnotherUpdate`.

**Cost.** None.
