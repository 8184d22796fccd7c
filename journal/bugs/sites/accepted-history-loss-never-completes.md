# A retirement with `--accept-history-loss` never completed beside a new replacement

**Found by** an independent tester (a model), by reading. The test for it showed the second cause.

**Symptom.** Site b lacks old events, c is being replaced, and a is lost. The retirement of a was ordered, c never became ready, and no fill was confirmed again.

**Cause.** With one survivor, a replacement only imported, and it cannot import across a gap. Before that, it could stop in the survivor's operator changes: between that
site's own retire and join orders, it took the site for retired and fetched no more.

**Fix.** If its import has stalled for 5 s and the third site is retired, a replacement adopts the survivor's snapshot. Nobody then needs it as a relay. That snapshot can hold
unconfirmed fills, so the replacement neither reports nor acknowledges them until it has fetched them. A site whose installation is incomplete rejects a source only by its installation id.

**Wrong guess.** I first withheld every adopted event that no acknowledgement covered. A log's last acknowledgements are never acknowledged, so ordinary replacements waited for a fetch.

**Cost.** None in other cases.

**Test.** `HistoryCopyScenarioTest.replacementAdoptsTheSnapshotOfItsOnlySurvivorOnceTheLossIsAccepted`.
