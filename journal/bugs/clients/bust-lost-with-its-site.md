# A session was not told of the bust that survived

**Found by.** The audit's rule `BUST_IS_REPORTED`, in a run with `controls` whose site was cut off for 35 s before it was lost.

**Symptom.** An operator busted one fill at the partitioned site and at another. Three sessions ended without a notice of the surviving bust. An
application that discards the events after `onHistoryLost`'s cut-off then takes the trade for valid.

**Cause.** A session got the first bust at the partitioned site, and moved. The library dropped the other site's bust as a second notice. When the
cut-off arrived, it forgot the void bust so that a later one would be reported, but the surviving one had already passed.

**Fix.** `ReportStream` keeps each site's bust of a fill. If a cut-off voids the reported one, it reports the next.

A session that resumes from a token between the dropped notice and the cut-off has neither. Reporting every site's bust would close that gap, but would tell
every party twice after an ordinary heal. The FIX gateway cannot withdraw a trade cancel either. So the manual now says that a client keeps a bust whose event is
lost, and the operator, whose command exited with 1, repeats it.

**Test.** `ReportStreamTest.anotherSitesBustIsReportedOnlyIfTheReportedOneIsLost`.

**Cost.** A session keeps up to three notices of each busted fill, instead of one id.
