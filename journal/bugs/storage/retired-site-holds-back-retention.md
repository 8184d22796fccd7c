# A retired site, or a lost range, held back retention until the disks filled

**Found by** an independent tester (a model), from the manual.

**Cause.** Retention waited for every site's acknowledgement, to keep the later events for a replacement. Replacements have since been served from the archives and from snapshots.
Retention also stops at a gap, and one that no site can fill stayed for good.

**Fix.** A site whose logs are closed counts again only once its replacement is admitted. A gap that every member and site has refused is skipped, with a warning, once the period covers it.

**Cost.** A replacement that comes later than the retention period needs more of the archive.

**Test.** `RetentionTest.retiredSiteHoldsNothingBack`, which asserted the opposite before, and `HistoryCopyScenarioTest.eventsThatEveryNodeHasReopenedReturnFromAnArchiveOrExpire`.
