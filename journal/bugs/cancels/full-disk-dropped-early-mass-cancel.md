# A site with a full disk filled an order 8 s after its mass cancel

**Found by.** An independent tester (a model).

**Symptom.** The mass cancel was accepted at another site while this one imported nothing for lack of space. When space returned, the order
filled.

**Cause.** Mass cancels that were sent ahead were dropped while imports were paused, because nothing bounded their number. They were sent
again only every 5 s.

**Fix.** The site logs those whose scope holds a posting or an order. Their targets bound them.

**Test.** `CancelDuringOutageScenarioTest.siteWithPausedImportsLogsOnlyTheEarlyMassCancelsThatEndSomething`.

**Cost.** Nothing.
