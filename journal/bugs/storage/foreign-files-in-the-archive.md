# Another history's archive files broke a replacement

**Found by.** An independent tester (a model).

**Symptom.** `archive/` linked to a volume that still held an earlier cluster's files, or those of a history that a restore had abandoned. A
replacement site imported them, and then stalled or exited with 70. In some runs it called the serving site's log diverged, and that healthy
site stopped trading.

**Cause.** A file was chosen by its event indexes alone. Another history's hash chain is valid in itself, so the receiver's check passed.

**Fix.** `ArchiveReader` serves a file only if its running hash leads, through later files, to the start of the retained log. Refusing only
the files that are proved foreign was rejected: a rebuilt node has none of its own to prove it with.

**Test.** `ForeignArchiveTest`. Three older tests read an archive across a hole, and now read it from a log that starts where it ends.

**Cost.** The first read walks the block headers of all later files, and each page those of its own file. After a restart, a node serves nothing from before
a hole in its archive until the missing files are copied in.

**A regression, found by another tester (a model).** A node had served one replacement, and its archived files were then removed. Another node's
copies were refused, and the next replacement waited. The walk began at the nearest verified position, but checked the file that spans it at that
file's end. Files are now checked at that position. A page also ends there: it used to run to the end of the block, where an abandoned history
may already differ. `ForeignArchiveTest` has both cases.
