# A replacement did not start while the survivors' link was cut

**Found by** an independent tester (a model).

**Symptom.** The replacement reached both survivors, and after 75 s had imported only its first window. It relayed nothing, so no fill of the venue was confirmed.

**Cause.** It held its imports while both survivors answered, and adopts only a snapshot whose events both have. They could exchange those only through the replacement.

**Fix.** It holds its imports only while each survivor also reports that it can import from the other. That covers a survivor with full disks or without a clock.

**Rejected.** Adopting one survivor's snapshot. If that site were lost before the fetch, its log would be closed at events that the replacement has only as state, and the other survivor could never import them.

**Cost.** During such a cut the replacement imports the history. It changes to a snapshot if the link returns.

**Test.** `SiteFromSnapshotScenarioTest.replacementStartsAndRelaysWhileTheSurvivorsLinkIsCut`.
