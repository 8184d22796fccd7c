# A saturated leader that imports a backlog cannot hand over a shard

**Open.** An independent tester (a model) restarted a site under 90,000 orders/s after it had missed trading. The node that ended its warm-up first
got all 65 leaderships, and completed none of 210 handovers in 31 s. The site refused 69 to 92% of its orders until the backlog ended.

**Cause.** `LeadershipTransfer` gives the old leader 100 ms to apply its whole log. Imports keep up to 8,192 unapplied events per origin in each shard's log, and
the shard that is being handed over has no priority in `ApplyScheduler`. After the timeout the held commands join the log, so the next attempt starts from a full queue again.

**Tried.** The tester's diagnostic build without the condition on the applied index completed 42 of 42 handovers in 12 s. It is no fix: the condition lets the old leader
answer all that it accepted. No fix was attempted, because it changes the scheduling of a saturated loop and needs measurements at full load.

**Test.** `ElectionTest.leaderWithAConstantApplyBacklogTransfersItsLeadership` is expected to fail. It shows the repeated timeout in one group, not the concentration of
leaderships. A fix in `ApplyScheduler` alone would need a test at that level instead.
