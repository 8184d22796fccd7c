# `cancelAndResolve` timed out on a long history

Found by an independent tester (a model). After 4 million fills of an instrument, 30 resolutions of new postings all failed after 30 s.

**Cause.** Each status query scanned all of the account's events on the instrument, and had to end within one request timeout.

**Fix.** `RequestStatusQuery` has a `minTimestamp`. `TargetResolver` searches the second, minute, half hour and day before the cancel, and then everything,
until it has the target's first report or the cancel proves that it never ran. A query's timeout restarts with each part of its answer.

**Alternatives and mistakes.** Starting at the request table's first event works only at the request's own site, and only for 20 s.

**Test.** `RequestStatusScenarioTest.resolvingARecentPostingTakesNoLongerAfterManyFills` and `RequestStatusQueryTest`.

**Cost.** A field in schema version 4. An old or rejected target, or one that a lost site never ran, still takes the whole scan.
If an application ran one id at two sites, a resolution can miss the earlier run.
