# A resolution omitted the fills of a posting's earlier run at another site

**Found by** an independent tester (a model).

**Cause.** A search of a dealer's whole history takes seconds per million fills, so `TargetResolver` stopped at the latest first report. It went further
back only by what the id said about the time. That is wrong for a counter id, and for an id from another process's fast clock.

**Fix.** The search is bounded only if this process generated the id, and did not post it at two sites. `GeneratedIds` holds the process's latest ids
exactly. It costs one sequential store per id, under a lock that is already held.

| Rejected | Why |
|---|---|
| The range and slot of the generated ids | Another process's id can fall into both |
| A hash set for each account | A cache miss on the order path, and memory for each of a gateway's 9,400 accounts |
| Always the whole history | 30 resolutions after 4 million fills all timed out, which is why the bound exists |

**Test.** `TargetResolverTest.aPostingOfAnotherProcessHasTheFillsOfBothSites`, and `SiteCommandTest.cancelAndResolveCountsTheFillsOfEverySite` on real nodes.

**Cost.** Applications with their own ids, and restarted processes, pay for the whole search unless the target never ran.
