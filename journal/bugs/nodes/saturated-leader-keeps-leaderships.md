# A saturated leader that imports a backlog cannot hand over a shard

An independent tester (a model) restarted a site under 90,000 orders/s after it had missed trading. One node
[got all 65 leaderships](restart-concentrates-leaderships.md), and completed none of 210 handovers in 31 s. The site refused 69 to 92% of its orders until the backlog ended.

**Cause.** `LeadershipTransfer` gave the old leader 100 ms to apply its whole log. Imports keep up to 8,192 unapplied events per origin in each shard's log, and
the shard that was being handed over had no priority. After the timeout the held commands joined the log, so the next attempt started from a full queue again.
A drain, a bad clock, a nearly full disk and missing links use the same handover. No failure was counted.

**Fix.** The timeout measures only the wait for the other replicas: it restarts while the leader has committed entries to apply, whenever the successor acknowledges more, and when
the successor is told to stand. The log is frozen meanwhile, so that ends. During a change of leader, the old and the new leader apply that shard as awaited work, in steps of 16 times
the usual size, and poll Raft after each. `leadership_transfers_failed` counts the timeouts.

| Option | Result |
|---|---|
| Hand over without applying the log (the tester's diagnostic build) | 42 of 42 in 12 s, but the old leader no longer answers what it accepted |
| Only remove the timeout | Not built. On a saturated loop every shard has awaited entries, so the handover would get a 64th of the loop, and take the 2.5 s of the whole backlog |
| Both, as above | The tester's unchanged script: 42 of 42 in 7 s under the backlog, and then no refusal |

**Cost.** A step of 128 KiB delays the loop's other shards by a few milliseconds, if the shard has that much unapplied. No format changes.

**Tests.** `ElectionTest.leaderWithAConstantApplyBacklogTransfersItsLeadership` and `failedTransferKeepsTheCommandsProposedMeanwhile`. Applying takes no virtual time, so only the tester's script shows the step size.
