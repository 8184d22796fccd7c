# A follower continued its file against another history

**Found by.** An independent tester (a model).

**Symptom.** After a cluster was created again, `--follow` appended only the last 200 of its 500 fills, and printed nothing.

**Cause.** The checkpoint held positions and nothing that identified the history.

**Fix.** Format 2 of the checkpoint adds a digest per shard, which a restart and `--after` verify as they do for an export. A checkpoint of
format 1 is accepted and gets its digests at once.

**Test.** `VenueSessionTest.aFollowerRefusesAnotherHistoryAndAcceptsACheckpointOfFormat1`.

**Cost.** One digest query per changed shard and second. Release 0.5.0 cannot read the new checkpoint.
