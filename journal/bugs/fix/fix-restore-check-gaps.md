# Three open gaps in the FIX gateway's checks after a restore

Release 0.7.0 [removed these checks](../../decisions/fix-resends.md), and the gaps with them.

A reviewer (a model) found them by reading [the checks](fix-restored-directory.md). Unit tests with a scripted venue confirm each, and each has a control
that passes without the trigger. None was reproduced with separate processes. The candidate fixes were not implemented, because no time remained to test their costs.

| Case | Cause | Candidate fix and its cost | Test, expected to fail |
|---|---|---|---|
| A backup is taken at site a, the session trades at cut-off site c, and the backup starts at a. A resent order is placed again | `RestoreGuard.recordSite` sees an unchanged site, so the search does not wait for the frontier | Wait after every uncertain logon. After an ordinary crash during a partition, every resend with an unknown id would be refused | `UnknownOrderCheckTest.aBackupFromTheSameSiteWaitsForTheFrontier` |
| A session is new to a gateway, and the account's oldest order on an instrument came through it. The resend of a later order from the previous gateway is placed again | `UnknownOrderCheck.checkOldestOrder` stops at the first order, even a known one | Skip known orders. That reads up to two minutes of the instrument's history, and such a search [has blocked a session](fix-resent-order-blocks-session.md) | `UnknownOrderCheckTest.anUnknownOrderAfterAKnownOneRefusesAResend` |
| A backup holds an unanswered order that the venue then refused. The client logs on to the restored gateway without a reset before the order is 30 s old. The gateway resends it, so it can run | Only `RestoreGuard.recordReset` prevents the resend, and only at the first Logon | Treat a sequence gap like a reset. An ordinary crash leaves such a gap too, so its unanswered orders would be cancelled | `RestoredRequestTest.aFirstLogonWithASequenceGapCancelsAnUnansweredOrder` |
