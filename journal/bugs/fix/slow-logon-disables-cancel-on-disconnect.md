# A slow logon disabled cancel-on-disconnect for a client that kept failing

**Found by.** Reading, after `CancelDeliveryTest` had failed on an overloaded host. That failure did not recur in 38 runs with competing
processes or random pauses, so this bug is its likely cause, not a proven one.

**Symptom.** After one logon that the gateway handled over 2 s late, a client could keep logging on and failing, and its postings stayed live.

**Cause.** `DisconnectTimer` took a long time between a disconnect and the next handled Logon as proof that the venue's own timer had run, and
then never cancelled. But the logon at the venue comes earlier, and stops that timer. So does that of a connection that ends before its Logon is handled.

**Fix.** The absence ends when the logon at the venue begins, and an authenticated connection that ends early counts too. A wrong password does not, or
anybody could cause a second cancel.

**Test.** `CancelDeliveryTest.cancelOnDisconnectRunsForAFailingClientAfterASlowLogon` timed out without the fix. `DisconnectTimerTest` has the early ends.

**Cost.** None.
