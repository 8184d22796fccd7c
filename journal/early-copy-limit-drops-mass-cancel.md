# A lagging site drops a mass cancel that was sent ahead

**Open.** Found by an independent tester (a model).

**Symptom.** Site b had a backlog. A trader sent two mass cancels and an order at b, and 0.3 s later one mass cancel at a. The order filled
7 s after a had accepted it. With one mass cancel or none at b, the order ended within 0.1 s.

**Cause.** `MassCancels.logEarlyCopy` drops a copy beyond [two per scope and second](mass-cancel-burst-ends-next-posting.md), and
`CancelScopes.countLocalCopiesNear` also counts the mass cancels of the site's own clients.

**Attempts.** None. The build before that limit passes this case, but wrongly cancels postings after a burst. Counting only early copies
would narrow the bug to the third mass cancel of other sites.

**Test.** `EarlyCopyLimitTest`, of which one case is expected to fail.
