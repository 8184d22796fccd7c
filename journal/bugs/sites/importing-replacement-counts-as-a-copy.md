# A replacement that was still importing counted as a complete history

**Found by** an independent tester (a model).

**Symptom.** Site b was still fetching, and the replacement of c could not import from it. `site retire a` was accepted without `--accept-history-loss`, and 0 of 900 confirmed fills could be replayed.

**Cause.** The [check](retirement-of-the-last-history.md) asked each leader whether its history had a gap. An empty history has none.

**Fix.** A leader in its initial import reports an incomplete history. So does one that has not yet [checked its archive](../storage/fetch-skips-events-that-exist.md).

**Cost.** None.

**Test.** `HistoryCopyScenarioTest.lastCompleteSiteIsNotRetiredBesideAReplacementThatIsImporting`.
