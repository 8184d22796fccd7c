# Old batches replaced newer ones once a read error had ended

**Found by.** An independent tester (a model). No release has the fault.

**Symptom.** A node started while its log returned `EIO`, caught up, and acknowledged 100 fills with one peer. At its next start the log was
readable, and the node silently lost those fills. With that peer's disk gone, so did the site.

**Cause.** [An unreadable sector counted as zeros](unreadable-snapshot-or-log-sector.md), but its batches stayed on disk while their numbers
were used again. The next replay took the old ones, and removed the new segment as a second copy or as damage.

**Fix.** A file whose first sector is unreadable goes to the quarantine. A segment's replay ends at its successor's first batch number.

**Test.** `UnreadableLogSectorTest.laterCommitsSurviveTheEndOfAReadError`.

**Cost.** A quarantine on another volume cannot take an unreadable file. The start then fails until that file is readable or removed.
