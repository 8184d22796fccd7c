# A follower truncated an ordinary export

**Found by.** An independent tester (a model).

**Symptom.** `--follow --after monday.csv` cut that export to its header when a `monday.csv.token` was left from a deleted followed file.

**Cause.** Any file with a token beside it counted as followed, and the `--after` file was opened for writing and recovered.

**Fix.** The `--after` file is only read. A file that starts with range rows is an export whatever lies beside it, and is refused as the
output of `--follow`, which had the same fault.

**Test.** `VenueSessionTest.aStaleCheckpointDoesNotMakeAFollowerChangeAnExport`.

**Cost.** None.
