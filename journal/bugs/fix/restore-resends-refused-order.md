# A restored FIX gateway could place an order that had been rejected

**Found by** an independent tester (a model). It takes a restore within 30 s of a backup that shows the order as unanswered.

**Cause.** A refusal without an event leaves no trace at the venue, so the resend ran.

**Fix.** Clients reset after a restore. If the first Logon after a start is a reset, open orders and amends are looked up instead of resent, and cancelled unless they ran. Without a reset, a backup looks like a crash.

**Test.** `SiteOutageTest`.

**Cost.** After a plain crash, a client that resets has its undelivered orders cancelled instead of placed.
