# A slow FIX reader kept the relay of its mass cancel from being stored

**Found by** an independent tester (a model). The next logon would send the mass cancel without an age.

**Cause.** The step was in the queue of reports, which waits for the client.

**Fix.** It has a queue of its own.

**Test.** `SiteOutageTest`.

**Cost.** Nothing.

**Open.** The acceptance by the session's own site still waits in the queue of reports. A test in `QueuedReportTest` is expected to fail.
