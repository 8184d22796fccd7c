# One unreadable sector of a snapshot or the log stopped a node at every start

**Found by.** An independent tester (a model), by reading the code.

**Symptom.** A read that returned `EIO` ended the start, although a flipped bit in the same sector was repaired from the peers.

**Cause.** Only history treated a read error as damage.

**Fix.** An unreadable snapshot is a damaged one. In the write-ahead log the sector counts as zeros, after a second attempt. Zeros alone would
pass for a torn last write, so the log is also reported as damaged wherever the sector may hide a batch.

**Left as it was.** An unreadable file of one header, such as `site-identity` or `wal/manifest`, stops the node, which now names the file.
Taking a transient error there for damage would quarantine all data, or forget recorded damage. The FIX gateway's redo log, which has the same
format, also stops at a read error. It has no peers, and the first version of this fix would have made it refuse every start after one read error.

**Test.** `UnreadableSnapshotSectorTest` and `UnreadableLogSectorTest`.

**Cost.** A read error that would have gone away by the next start now causes a rebuild. This fix at first lost data with
[one replica](read-error-without-peers.md), and [when the error ended](log-readable-again.md).
