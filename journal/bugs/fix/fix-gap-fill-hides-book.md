# A gap fill left a FIX client with a wrong book

An independent tester (a model) suspected it from the code before 0.6.0, and a test confirmed it. A client that discards what
arrives during its gap lost a snapshot or an increment, because the resend replaced it with a gap fill.

**Cause.** The subscription continued with increments to the last book that had been sent.

**Fix.** After each resend, every subscription of the connection sends a new snapshot.

**Rejected.** Storing market data would resend stale prices, and write every book to the disk.

**Test.** `BookResendTest`.

**Cost.** One snapshot per subscribed book and ResendRequest.
