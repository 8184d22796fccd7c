# A site that imported nothing gave stale reports without a warning

**Found by** an independent tester (a model).

**Symptom.** With 400 MiB free at site c, `positions`, `orders list` and `trades export --partial` there omitted a fill of site a that was 15 s old, and exited with 0.

**Cause.** Reports warn of the sites that are unreachable, and a site was reachable while its heartbeats arrived. A paused import told the other sites, but not its own engine.

**Fix.** After 1 s in which its disks, its lack of reference time or the other site's timestamps keep it from importing, a leader marks that site unreachable. It does not call it silent, so no vote fences a healthy site.

**Rejected.** Marking a site unreachable whenever its import has not advanced for 1 s. That would also stop quota transfers under overload.

**Cost.** Such a site asks the other for no quota, which could not have arrived anyway.

**Test.** `StorageFaultScenarioTest.siteThatImportsNothingTakesTheOthersForUnreachable`.
