# A replacement traded before it had imported the history

**Found by** an independent tester (a model).

**How it showed.** The replacement started 40 s after `site join`. For up to 3 s it answered `SOLD_OUT` and `UNKNOWN_TARGET` about a posting that was logged before it started.

**Cause.** Its join ended at the survivors' votes, which they log at `site join`. Everything after them was an ordinary backlog.

**Fix.** `InitialImportCheck` keeps a replacement from logging its first event until it holds everything that the connected sites had when its join ended, and has no backlog.
The age of the backlog alone would not do: it says nothing about the last second of a log that has been idle since.

**Test.** `ReplacementStartScenarioTest.replacementNeitherTradesNorIsReadyBeforeItHasTheEventsAfterItsJoin`.

**Cost.** A replacement takes orders later, and a second retirement waits for that.
