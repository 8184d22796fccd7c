# A file that the quarantine could not take stopped every start

**Found by.** An independent tester (a model). With `quarantine/` on another volume, one unreadable sector of a log file or history segment
ended every start with "Input/output error".

**Cause.** A move between volumes is a copy, which failed at that sector.

**Fix.** After any failed move, `Quarantine` renames the file to `quarantine-local/` on its own volume, and logs both paths. That also covers a full
quarantine volume. The data of a damaged `site-identity` takes the same path, and no longer replaces earlier quarantined files.

**Rejected.** Copying only the readable sectors. A read error may end, and the file may be the only copy.

**Test.** `QuarantineTest`.

**Cost.** One more directory, created on demand.
