# A site filled a posting that it imported after an unlogged mass cancel

**Found by** an independent tester (a model).

**Symptom.** The link from a to b healed with a backlog, and that to c stayed cut. Site b applied a mass cancel of a [without logging a copy](unlogged-mass-cancel.md).
It then imported a covered posting from c, and filled a resting order from it.

**Cause.** The cut-offs of an unlogged copy ended where each log was imported at that moment. An imported posting was checked only against logged copies.

**Fix.** `AwaitedMassCancels` keeps each scope's latest unlogged copy, and applies it again to each imported posting within its limit. That ends once a site's log is closed,
because a posting could otherwise be held for a copy that never comes.

**Test.** `UnloggedMassCancelTest.importedPostingFillsOnlyIfTheMassCancelSparesIt`. **Cost.** Rules version 5, and one row per scope with such a copy.

**One per scope was not enough.** Once a client had repeated the latest such mass cancel at that site, an earlier one no longer stopped imported postings.
`AwaitedMassCancels` now has a row for each, ordered by acceptance within its scope, and removes it when the site applies a copy.

A shard keeps 32,768 such rows, about 2 MB, and beyond that one more per scope: a scope's next mass cancel then replaces its latest, as it always did before.

**Test.** `EarlierUnloggedMassCancelTest`.
