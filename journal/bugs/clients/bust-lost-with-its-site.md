# A session was not told of the bust that survived

**Found by.** The audit's rule `BUST_IS_REPORTED`, in a run with `controls` whose site was cut off for 35 s before it was lost.

**Symptom.** An operator busted one fill at the partitioned site and at another. Three sessions ended without a notice of the surviving bust. An
application that discards the events after `onHistoryLost`'s cut-off then takes the trade for valid.

**Cause.** A session got the first bust at the partitioned site, and moved. The library dropped the other site's bust as a second notice. When the
cut-off arrived, it forgot the void bust so that a later one would be reported, but the surviving one had already passed.

**Fix.** The session keeps each site's bust of a fill. If a cut-off voids the reported one, it reports the next.

A session that resumed from a token between the dropped notice and the cut-off still had neither. The manual was first weakened to say that a client keeps a bust whose event is
lost, and the audit excused the case. Both are undone: the token now carries each withheld bust (format `v3.`) until the reported one is confirmed. A token from `onHistoryLost` marks it
as due, and the next session reports it at its logon.

| Option | Problem |
|---|---|
| Report every site's bust | Tells every party twice after an ordinary heal |
| Keep only the withheld event's id, and read it from the history | It can be archived by then, and needs a new query |
| Hold the cursor before the withheld event | Repeats all later reports of that log |

**Tests.** `ReportStreamTest.anotherSitesBustIsReportedOnlyIfTheReportedOneIsLost`, `aResumedSessionGetsTheBustThatSurvivesTheReportedOne` and `aTokenKeepsASecondBustOnlyUntilTheReportedOneIsConfirmed`.

**Cost.** A token grows by about 130 characters and the reason for each such bust, until the next confirmed fill of that log or the next connection. Library 0.7.0 refuses such a token.
