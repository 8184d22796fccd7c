# Each retry after a failed archive sync added a copy

**Found by.** An independent tester (a model).

**Symptom.** While `fsync` failed on the archive volume, a segment gained a numbered copy every 10 s.

**Cause.** A copy of full length was kept after its sync had failed, and the retry took a file that it could not sync for a different one. If
the second sync succeeded instead, the source was deleted. Linux reports a write-back error only once, so that copy might not be on disk.

**Fix.** A copy whose sync fails is deleted before it has a name. An equal file is replaced by a newly written one, so no decision rests on a
second sync. Remembering the failed paths was rejected: a restart forgets them, and another node never knew them.

**Test.** `ArchiveVolumeTest.retriesAfterFailedSyncsAddNoCopies` and `fileWhoseSyncHasFailedIsNotTheArchivedCopy`.

**Cost.** Each node that shares an archive writes each segment, even if the archive has an equal one.
