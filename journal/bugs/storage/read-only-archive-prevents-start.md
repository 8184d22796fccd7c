# A read-only archive keeps a node from starting

**Open.** Found by an independent tester (a model), also on 0.5.0.

**Symptom.** The archive volume became read-only. The node kept trading and `node drain` called it safe to stop, but it then exited with 78 at its start.

**Cause.** `DirectoryAccess` requires a writable `archive`, to expose a wrong owner or mount at the installation. It cannot tell that from a failed volume.
No fix has been tried. One would leave that check to `doctor`, and replace `HardenedHostTest.refusesAnArchiveOnAReadOnlyVolume`.

**Test.** `HardenedHostTest.startsAlthoughItsArchiveHasBecomeReadOnly` is expected to fail.
