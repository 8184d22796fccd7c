# A retirement was decided although a survivor's disks were full

**Found by.** An independent tester (a model), by reading the code.

**Symptom.** With no space for imports at site b, `site retire c` succeeded in the simulator. Site b could not import the other vote, so it closed no log.

**Cause.** The survey asked each shard only for a leader, a clock and a link. Hung disks were refused, but only because the control group then logged no consent.

**Fix.** A link's status says whether full or hung disks block its imports, and such a shard counts as unable to vote.

**Test.** `RetirementStorageScenarioTest`.

**Cost.** One field in `status --json`.
