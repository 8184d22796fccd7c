# A request of unknown outcome ran after its session's mass cancel

**Found by.** The simulator, in 3 of 500 seeds, once its clients used counter ids again. No release has the fault.

**Symptom.** An order with a counter id was refused, and reported as `OUTCOME_UNKNOWN`. The session reconnected and sent a mass cancel.
A copy of the order from another process then arrived, and filled.

**Cause.** The library names to a mass cancel only the requests that it had in flight when it lost a connection, and a node only those that it
refused on the same connection. Nobody named a request that was unknown because another process may have sent it.

**Fix.** The library also names the last 256 requests that it has reported as unknown after a refusal, as many as a node keeps. They have
their own limit, so an overload cannot evict a request that is in flight.

**Test.** `RefusalVerificationTest.aMassCancelNamesARefusedRequestWhoseOutcomeIsUnknown` and `refusedRequestsDoNotEvictOneThatIsInFlight`.

**Cost.** Up to 256 more `WithdrawRequest` messages ahead of a mass cancel.
