# A lagging site drops a mass cancel that was sent ahead

**Found by** an independent tester (a model).

**Symptom.** Site b had a backlog. A trader sent two mass cancels and an order at b, and 0.3 s later one mass cancel at a. The order filled
7 s after a had accepted it. With one mass cancel or none at b, the order ended within 0.1 s.

**Cause.** `MassCancels.logEarlyCopy` dropped a copy beyond [two per scope and second](mass-cancel-burst-ends-next-posting.md), and
`CancelScopes.countLocalCopiesNear` also counts the mass cancels of the site's own clients.

**Fix.** A copy is always logged if no early copy precedes it within 1 s. One above the limit is not logged, so it takes no slot and is never
merged, but it raises the cut-offs over the events that the site already has. Counting only early copies would have left the third one without effect.

**Test.** `EarlyCopyLimitTest`.

**Cost.** For a copy above the limit, the site still learns of the mass cancel at its import, which ends what the site accepted up to 1 s after the mass cancel.
