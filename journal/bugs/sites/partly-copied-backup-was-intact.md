# `verify` and `restore` called a partly copied backup intact

Found by an independent tester (a model). A copy had the last increment's event files, but not its `changes.gz` or manifest. Both commands printed "The backup is
intact", and `restore` deleted those files and kept 100 of 1,100 fills.

**Cause.** An increment counted as begun only if it had `changes.gz`, which sorts after its events. That test also hid a running or failed command, which wrote to the same directory.

**Fix.** A command writes to `pending/`, and renames that just before the manifest. So any numbered directory without a manifest, even an empty one, is refused, by `verify`,
`restore` and now `node bootstrap --from`.

**Options.** Refusing any such directory, without the rename, would have failed each `verify` that overlaps a scheduled backup, and each restore after a venue died during one. A marker
file for a running command stays in a copy that was made during it, and then hides the next incomplete update of that copy.

**Cost.** One rename and two directory syncs for each increment.

**Test.** `BackupScenarioTest.copyThatStopsInsideTheLastIncrementIsNeitherVerifiedNorRestored` and `incrementThatFailsWhileItCopiesEventsLeavesTheBackupIntact`.
