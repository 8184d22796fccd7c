# A read-only archive kept a node from starting

**Found by.** An independent tester (a model), also on 0.5.0.

**Symptom.** The archive volume became read-only. The node kept trading and `node drain` called it safe to stop, but it then exited with 78 at its start.

**Cause.** `DirectoryAccess` required a writable `archive`, to expose a wrong owner or mount at the installation. It cannot tell that from a failed volume.
A link to a missing volume stopped the start too, and a volume that hangs would have blocked it.

**Fix.** The start no longer waits for any access to the archive. A daemon thread makes the same check and logs a warning, and `doctor` reports it as an error,
which still exposes a wrong installation. `status` shows `archive_failed` when a move fails, as it does for a volume that fails later. Skipping only the
writability test was rejected, because it leaves the missing and the hanging volume.

**Test.** `HardenedHostTest` starts with a read-only archive, a link to one and a link to nothing. Its two tests of a refused link now use `quarantine`.
No test has a volume that hangs at the start.

**Cost.** An installation that skips `doctor` learns of a wrong mount from the log, or from `status` once a segment expires. No segment is lost meanwhile.
