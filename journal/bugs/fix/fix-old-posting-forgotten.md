# An old posting was forgotten as soon as it ended

An independent tester (a model) found it in 0.5.0. A posting of 8 days filled, and after the next logon its status was rejected
and unfilled.

**Cause.** Retention counted from the order's first request.

**Fix.** An ended order is stored with the time of its last change, and retention counts from that. An order that ended under an
older release has no such time, and keeps the old rule.

**Test.** `RememberedRequestsTest.anOldPostingIsRememberedAfterItEnds`.

**Cost.** One more field in each ended order.
