# The FIX database did not sync through the drive's cache on macOS

An independent tester (a model) found it in 0.7.0.

**Cause.** `fullfsync=true` was a parameter of the JDBC URL, which the driver does not know. So a power loss on macOS could take a commit that the redo log had released.

**Fix.** The gateway runs `PRAGMA fullfsync = ON`. It changes nothing on Linux, and was not run on macOS.

**Test.** `StoreTest.syncsThroughTheDrivesCache`.
