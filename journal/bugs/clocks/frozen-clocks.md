# A site that resumes with frozen clocks stamps for a moment

An independent tester (a model) measured up to 531 ms of stamping in 10 freezes.

**Cause.** When a hypervisor stops all of a machine's clocks, the state after the freeze equals the state before it. Only a message from
outside shows the difference.

**Partial fix.** A node used only the replies to its own probes, and sent the next up to 500 ms after it resumed. A probe now carries a lower bound on its
sender's reference time (`ProbeBounds`). Delay only weakens that bound, so it needs no round trip. The distance to the bound of most nodes of the site, or of most sites, counts as
uncertainty. Probes that were queued during the freeze thus stop the node as soon as its control loop reads them, and one faulty node or site stops nobody.
In six freezes of a real one-node site, with an order every 20 ms, four stamped no order and two only the first.

**What remains, and why.** Take two runs that are equal until time T. In the first, a site's links are cut at T. In the second, the site is frozen at T for a minute, and no
packet reaches it after it resumes. Its memory, clock readings and inputs are the same in both. It must fill in the first run, so it stamps in the second. The same holds
with healthy links until the first packet arrives. Only a round trip to another site or an NTP server before every batch would close that, and then a cut-off site could not fill at all.

A follower's check or a lease does not help either. If a majority froze, its followers agree with the leader, and its leases have not aged. A late
timestamp still exceeds every earlier one of its shard, and escrow does not depend on clocks, so it cannot oversell.

**Tests.** `ClockMonitorTest.siteThatResumesWithFrozenClocksStopsOnTheFirstProbesOfTheOtherSites` and `TimeServiceTest`.
`siteThatResumesWithFrozenClocksStopsWithinOneProbeRoundAndStaysStopped` bounds the window, which the manual lists as a limit.

**Cost.** 8 bytes per probe.
