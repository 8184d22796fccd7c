# An order ran after a mass cancel whose withdrawal was refused

**Found by** the simulator: seed 4,001,267 on fa36454, one of 1,500.

**Symptom.** An order ran 0.3 s after the event of its session's mass cancel. The session had reported the order as `OUTCOME_UNKNOWN`, and a
restarted process was still resending it. The mass cancel had not been reported as accepted.

**Wrong guesses.** The event's age of 2 s suggested a relayed copy, and `UncertainRequests` was suspected of forgetting the order. A trace of
both showed that the age was a deferral, and that every copy named the order.

**Cause.** The shard was at its limit of pending cancels, so it refused the withdrawal at all sites. It left no tombstone, because the retry would
then have looked like a repeat and not have reached the other sites. The mass cancel behind it needs no row, and ran.

**Fix.** A refused withdrawal leaves a tombstone of a second kind. It stops the target at that site, and still lets the retry go to the others.

**Test.** `WithdrawalLimitTest.refusedWithdrawalKeepsItsTargetFromRunningAtThatSite`. The seed passes with only this change.

**Cost.** Up to two entries of the request table for each refused withdrawal.

**Open.** An independent tester (a model) showed that a real node reaches its own memory limit first, and refuses the withdrawal before the engine sees it.
The fix does not cover that. `MemoryLimitTest.targetOfARefusedWithdrawalDoesNotRunAfterTheMassCancel` is expected to fail.
