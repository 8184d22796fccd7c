# An overload with many cancels sustained itself after the load had ended

**Partly fixed.** Three nodes with one core each were offered 1,000,000 requests/s for 5 s. Three minutes later, 179,017 cancels were unanswered.

**Causes.** A gateway loop scanned all overdue cancels every 100 ms, which took 83% of its time. The client's cancel relay replaced its session every 3 s.

**Tests.** `OverdueCancelsTest.reviewsAtMostOneOverdueCancelPerTenMicroseconds` and `CancelRelayTest.slowSitesGetOneCopyEachAndTheFirstCanStillAcceptIt`.
