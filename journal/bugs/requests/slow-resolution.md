# `cancelAndResolve` timed out on a long history

Found by an independent tester (a model). After 4 million fills of an instrument, 30 resolutions of new postings all failed after 30 s.

**Cause.** Each status query scanned all of the account's events on the instrument, and had to end within one request timeout.

**Fix.** `RequestStatusQuery` has a `minTimestamp`. `TargetResolver` searches the second, minute, half hour and day before the cancel, and then everything,
until it has the target's first report or the cancel proves that it never ran. A query's timeout restarts with each part of its answer.

**Alternatives and mistakes.** Starting at the request table's first event works only at the request's own site, and only for 20 s.

**Test.** `RequestStatusScenarioTest.resolvingARecentPostingTakesNoLongerAfterManyFills` and `RequestStatusQueryTest`.

**Cost.** A field in schema version 4. An old or rejected target, or one that a lost site never ran, still takes the whole scan.

## An id that ran at two sites

The search stopped at the first start that it found, and so missed an earlier run at another site. It now continues to 20 s before the time in a clock id, and through
the whole history for an order with another id. `TargetResolverTest` shows it.
A dealer's search continues only to 1 s before that time. With 20 s, the tester's 30 resolutions took 111 s.

A posting with a counter id, or from a clock that is over 1 s fast, stays open, with a test that is expected to fail. Nothing bounds when its first copy ran, and searching all of a dealer's fills is
the outage above. It needs an application that sends one id to two sites, which the documents forbid.

**Failed attempt.** Searching the whole history for every counter id brought that outage back: after only 2,000 fills, `resolvingARecentPostingTakesNoLongerAfterManyFills` took 347 simulated ms, against a limit of 18.

**Partial fix.** A process now knows which posting ids it may have sent to two sites (`PostingSites`), and searches the whole history only for those. That covers a resend after `moveToSite`, or through a second session
(`TargetResolverTest.aPostingThatThisProcessSentToBothSitesHasTheFillsOfBoth`). It costs a lock per posting. What stays open needs a copy from another process than the one that resolves it.
Closing that needs an index of the history by request id, which no stored block has.

**A regression of that fix.** An independent tester (a model) had one process post at two sites from two threads. Their ids interleaved, so each site's range covered the other's ids, and the full set of overlaps
then stood for every id. After 500,000 fills a resolution took 1.5 to 5.8 s instead of 31 ms. Each site's last 65,536 ids are now kept exactly, and only older ones as a range (`PostingSitesTest`).
That costs up to 2 MiB per account and site.
