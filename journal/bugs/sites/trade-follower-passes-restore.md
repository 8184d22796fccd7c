# A follower of the trades kept void trades across a restore

Found by a model that left `trades export --follow` running while it restored three real sites. The follower of the history exited with `HISTORY_LOST`, as the manual promises.
That of the trades went on: its file kept two void trades as `CONFIRMED`, and its checkpoint adopted the restored venue's digests, so no later start could notice.
It also continued at its old index, which skips the restored venue's trades below it.

**Cause.** A `TradeQuery` was refused only if the *end* of its range was beyond a cut-off. A range starts in the stable history, which no cut-off could reach before restores existed.

**Fix.** The start is checked too, as for a `HistoryQuery`.

**Test.** `BackupScenarioTest`.
