# A move at a replacement deleted the only history of the site

**Found by** an independent tester (a model).

**Symptom.** `node remove` printed "safe to delete", and the successor served 0 of 1,100 fills. A replaced disk was likewise ready without the history.

**Cause.** Readiness and placement ignored a gap of the kind that a whole site inherits. An empty replica that replays the adoption from the leader's log gets that kind too,
although its peers have fetched the events. The same rule made a node that was rebuilt after `--accept-history-loss` unready for good, because its gap was of the other kind.

**Fix.** A replica [compares its ranges with those of the other members](../../decisions/history-coverage.md). It also asks for the start of a gap whose later part no source has.

**Cost.** Two small messages per member and 250 ms while a replica has a gap, and transport version 6 within a site. A node that restarts during its site's fetch is ready only
once it has what its peers had.

**Test.** `HistoryCopyScenarioTest.replicaThatReplaysTheAdoptionReplacesNoCopyBeforeItHasTheHistory` and `nodeThatIsRebuiltAfterAnAcceptedLossIsReadyOnceItHasWhatItsPeersHave`.
