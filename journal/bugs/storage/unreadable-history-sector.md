# One unreadable sector of history stopped a node at every start

**Found by.** An independent tester (a model).

**Symptom.** One sector of a segment returned `EIO`. The node exited with 70 at each start and named no file, although a flipped bit in the
same sector was repaired from the peers.

**Cause.** Only a failed checksum or a short file counted as damage.

**Fix.** A failed read of a block makes it a gap. The rest of the segment is copied sector by sector. A read that fails only at the second
attempt of a start stops the node, because the short log would otherwise be quarantined as another log's. The write-ahead log and snapshots
were not changed.

**Test.** `UnreadableSectorTest`.

**Cost.** None. The damaged file stays in place, and an archive on another volume cannot take it: `mulberry status` then reports that.
