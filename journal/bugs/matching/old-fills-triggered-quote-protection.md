# Quote protection counted old fills after an outage or with a bad clock

An independent tester (a model) found both on real processes.

**Symptom.** With an interval of 10 s, two fills 36 s apart cancelled all of a dealer's postings. So did a site that returned with a fast clock and imported 8 s of fills.

**Cause.** A shard's window ran on shard time, which stands still without a leader. A node compared an imported fill's time with its entry's, which is 0 while the clock fails its check.

**Fix.** The window adds the time for which the shard certainly had no leader. An unstamped entry uses reference time, and without that its imports do not count.

The first fix used the elapsed time of deadlines. That is an upper bound, so a failover could end a fill's interval early by twice the uncertainty of reference time.
`QuoteProtectionChecker` had the engine's mistake, and demanded a trigger for fills within the interval of shard time. It now uses true time. Seed 52001072 failed before these two corrections, and passes after them.

**Tests.** `QuoteProtectionScenarioTest.fillDoesNotCountAfterAnOutageThatOutlastsTheInterval` and `siteWithABadClockDoesNotCountItsBacklog`.
