# Each increment of an idle venue added 1.5 MB

Found by an independent tester (a model). With 60,000 instruments and 9,400 accounts, a backup every 5 minutes grew by 158 GB a year.

**Cause.** Every increment stored all control changes.

**Fix.** An increment stores the changes that the previous one lacks. Appending them is how sites merge their logs, so any site can continue a backup. If a retirement has dropped an earlier
change, the increment stores all of them, as before.

**Options.** Skipping only an unchanged file would still have copied everything after each dealer's block. A common prefix is empty between two sites, whose first changes differ.

**Cost.** Manifest format 2. A run reads every file of changes since the last complete one. It still fetches all changes from the site, to compare them.

**Test.** `BackupScenarioTest.incrementStoresOnlyTheNewChangesOfAnySite`.
