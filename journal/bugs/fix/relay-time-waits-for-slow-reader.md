# A slow FIX reader kept the relay of its mass cancel from being stored

Release 0.7.0 stores no relay and sends no age, because a mass cancel takes effect at a site when it first arrives there. A logon resends it under its id, and
cancels by name every open order that it covers.

**Found by** an independent tester (a model). The next logon would send the mass cancel without an age.

**Cause.** The step was in the queue of reports, which waits for the client.

**Fix.** It has a queue of its own.

**Test.** `SiteOutageTest`.

**Cost.** Nothing.

**The session's own site.** Its acceptance waited in the queue of reports too, so the stored time was too late, or missing if the connection ended first.
It is now stored from the relay's queue, in the relay's field. It cannot go into `acceptanceMicros`, which also means that the client has its answer:
the next logon must still resend the mass cancel to get one (`QueuedReportTest`, `RelayedMassCancelTest`). This costs one more write for each mass cancel,
and at such a logon a cancel for each covered order that the directory shows as open.
