# A replacement site of the lost venue changed and halted the restored one

**Found by** an independent tester (a model). Site c was replaced after the backup, and its host started on its old data while a and b were being restored.
The lost venue's later changes entered the restored venue, and so did a halt that was given at c afterwards.

**Cause.** A node admitted any incarnation until it had published reference data, and never checked an open connection again. The control group refuses only
the installations that a retire order names, and the backup could not name this one. The simulator admits each message anew, so it missed the open connection.

**Fix.** Admission uses the incarnations of the node's control log, which a restored node has before it listens. A connection checks each message, and closes once its peer's
site has a successor. That also covers an installation that was retired before any other site had imported its first change.

**Rejected.** An incarnation in the heads and batches of changes would change a message between sites, and would leave relayed commands and early cancels open.

**Test.** `DuplicateProcessTest.closesAnOpenConnectionWhenItLearnsThatThePeersSiteIsReplaced`, and `BackupScenarioTest.restoredNodeRefusesAReplacementOfTheLostVenueBeforeItHasReferenceData`.
**Cost.** One volatile read per message between sites.
