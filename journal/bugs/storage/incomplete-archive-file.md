# An archive on another volume showed incomplete files

**Found by.** An independent tester (a model).

**Symptom.** A job that copied and removed the files of `archive/` got an empty or short one. The node had finished its copy and deleted
the source, so it had no copy of about 228,000 events.

**Cause.** The final name was reserved by an exclusive create, and the segment was then copied into that file.

**Fix.** The copy is written and synced as `.mulberry-*.partial`, and then hard-linked, which fails if the name is taken. On the data volume
the segment itself is linked. A job that removes the temporary file only makes the node try again.

**Test.** `ArchiveVolumeTest.copyGetsItsFinalNameOnlyOnceItIsDurable`.

**Cost.** A volume without hard links gets a check and a rename instead. Two nodes that pass the check at the same instant leave one complete
copy there instead of two. A killed node leaves a temporary file, which a copy deletes an hour or more later.
