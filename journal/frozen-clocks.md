# A site that resumes with frozen clocks stamps for a moment (open)

An independent tester (a model) measured up to 531 ms of stamping in 10 freezes.

**Cause.** When a hypervisor stops all of a machine's clocks, the state after the freeze equals the state before it. Only a message from
outside shows the difference.

**Why it is open.** Stamping nothing would take a round trip to another site or an NTP server before every batch, so a cut-off site could
not fill at all. More frequent probes would shorten the interval, but not close it. Neither was built.

**Test.** `ClockMonitorTest.siteThatResumesWithFrozenClocksStampsNothing`, which is expected to fail.
