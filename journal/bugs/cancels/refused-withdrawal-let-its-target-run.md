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

**Second cause.** An independent tester (a model) showed that a real node reaches its own limits first, and refused the withdrawal before the
engine saw it: the gateway at its limit of unanswered requests, and the leader at its limit of rows or at a nearly full disk.

**Second fix.** A gateway at its limit stops reading the connection, so it refuses no cancel of any kind. A leader at its limit proposes the
withdrawal marked as refused, and the engine leaves the tombstone and refuses it. Under rules version 5 the leader still refuses it itself.

Two simpler forms were rejected on paper. An ordinary local withdrawal leaves a tombstone of the first kind, so the retry would be accepted
without reaching the other sites. A tombstone that the leader proposes beside its refusal can be lost in an election, after which the gateway
resends only the mass cancel.

**Test.** `MemoryLimitTest.withdrawalThatMeetsTheLimitWaitsAndKeepsItsTargetFromRunning`, and
`CancelRefusalTest.refusedWithdrawalStopsItsTargetAtThisSite` and `retryOfARefusedWithdrawalStopsItsTargetAtOtherSites`.

**Cost.** An account with 139,810 unanswered requests on a loop is not read there, also for a shard that works. Its session then times out
and moves to another node.
