# A replacement that was still importing counted as a complete history

**Found by** an independent tester (a model).

**Symptom.** Site b was still fetching, and the replacement of c could not import from it. `site retire a` was accepted without `--accept-history-loss`, and 0 of 900 confirmed fills could be replayed.

**Cause.** The [check](retirement-of-the-last-history.md) asked each leader whether its history had a gap. An empty history has none.

**Fix.** A leader in its initial import reports an incomplete history. So does one that has not yet [checked its archive](../storage/fetch-skips-events-that-exist.md).

A second tester (a model) then retired the only site without a retention period while a replacement was fetching. The third site had no gap, but its archive files were gone.
Leaders now report where their logs start and what they first lack, and a survivor does not count while the other needs its archive.

**Cost.** With retention, a second site that is lost during a replacement's fetch of the archive is retired only after that fetch, or with `--accept-history-loss`. The option deletes nothing.

**Test.** `HistoryCopyScenarioTest.lastCompleteSiteIsNotRetiredBesideAReplacementThatIsImporting` and `siteIsNotRetiredWhileAReplacementNeedsEventsThatTheThirdHasArchived`.
