# One imprecise and one silent NTP server stopped every site

An independent tester (a model) gave one of three servers 1 s of root dispersion, and stopped another. After 150 s no node stamped.

**Cause.** The median of two samples has the larger uncertainty, and it replaced the precise reference time.

**Fix.** A node stays in holdover while that agrees with the servers' median and is at least 10 ms more precise. Refining only the node's own
estimate would not have helped a restarted node, which needs its site's.

**Test.** `ClockMonitorTest.oneImpreciseAndOneStoppedNtpServerLeaveAFullHoldover`. **Cost.** None.
