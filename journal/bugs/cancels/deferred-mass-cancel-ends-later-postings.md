# A deferred mass cancel ended postings that were made long afterwards

**Found by** an independent tester (a model). Site c restarted while cut off and accepted a mass cancel. A posting made at a 10 s later was
cancelled at the heal. A clock that was 2 s fast had the same effect.

**Cause.** A shard that may not stamp events queues a mass cancel, and its limit of 1 s counted from the event's late timestamp. Likewise, the age
of a repeat left out the time for which the repeat had waited in a gateway for a leader.

**Fix.** From rules version 5 the event's age includes the deferral, and a gateway adds its own wait to the age of a repeat. An age must never be too
high, because the mass cancel would then miss a posting that preceded it:

| At the acceptance | The deferral is measured by |
|---|---|
| The clock was valid, and the log unverified | Hybrid time, so the limit is what it would have been without a deferral |
| The clock was invalid | Shard time, and at most hybrid time. The leader proposes an empty entry every 250 ms, since a new leader continues from the last entry |

Shard time alone was the first idea. It fails twice: an idle shard logs no entries, so a failover lost the whole deferral; and after clocks were set
back, timestamps stand still, so an age of 10 s reached back before postings that the site already held.

**Time without a leader** is not in shard time. Reference time alone was rejected: it lags when all clocks are stepped forward, and the error would leave postings trading.
An unstamped entry now carries the later of reference time and the wall clock, which bounds the acceptance whichever of them is wrong. The age is at least the time since that bound.

**A deferral that began under earlier rules** had an age of 0. Seed 911,650 showed that at a replacement site, which starts with rules version 3. It now counts from the shard's first entry of version 5.

**Still open.** The time without a leader goes uncounted up to the amount by which the clock was fast, and entirely if the site had no reference time. Take two runs in which a cut-off site
restarts twice and accepts the mass cancel in between. One is down for a minute before the acceptance, with a clock that has lost that minute and regains it later. The other is down
for a minute after it. Every reading is the same, and a posting from that minute must end in the first run. So it does in the second.

**A slow commit is not a deferral.** A mass cancel that is stamped at 0 s and committed at 5 s spares a posting that another site stamps at 2 s. That posting was accepted after
the mass cancel had been sent, so sparing it is right unless the same session had sent it earlier. Such a request is
[withdrawn by name](held-post-survives-mass-cancel.md), whatever its timestamp. The argument needs clocks that agree over time, which they do not
after they are [set back](mass-cancel-after-clock-setback.md).

**Tests.** `DelayedCancelTest`, `CancelScenarioTest.massCancelThatIsDeferredAcrossAFailoverSparesLaterPostings` and
`MassCancelAcceptanceTest.repeatThatWaitsForALeaderSparesPostingsThatFollowItsFirstCopy`. The simulator and the audit now check the age of a deferred mass cancel, that
nothing stamped over 1 s later is ended, and that a remote posting is covered unless its site had applied a copy.

The audit allowed 3 s for the time without a leader, and now only the clock bound. For an unstamped acceptance the simulator bounds the age by the true time since the request
was sent, no longer by shard time. Seeds 910,014, 910,928 and 911,068 showed an error in that checker: a new leader's slower clock made the deferral negative, and an age of 0 "exceeded" it.

**Cost.** Four columns in the snapshot, and four empty entries a second in a shard that holds a deferred cancel.
