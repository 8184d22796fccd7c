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

**Still open.** With an invalid clock at the acceptance, the time without a leader is not counted, such as a restart of the whole site. The mass cancel
then covers that much more. Reference time could measure it, but it jumps when all clocks are stepped, and the error would then leave postings trading.

**A slow commit is not a deferral.** A mass cancel that is stamped at 0 s and committed at 5 s spares a posting that another site stamps at 2 s. That posting was accepted after
the mass cancel had been sent, so sparing it is right unless the same session had sent it earlier. Such a request is
[withdrawn by name](held-post-survives-mass-cancel.md), whatever its timestamp. The argument needs clocks that agree over time, so one case is open: a posting
that a cut-off site stamped before all clocks were set back is spared by a mass cancel from after the correction.

**Tests.** `DelayedCancelTest`, `CancelScenarioTest.massCancelThatIsDeferredAcrossAFailoverSparesLaterPostings` and
`MassCancelAcceptanceTest.repeatThatWaitsForALeaderSparesPostingsThatFollowItsFirstCopy`. The simulator and the audit now check the age of a deferred mass cancel, that
nothing stamped over 1 s later is ended, and that a remote posting is covered unless its site had applied a copy.

**Cost.** Three columns in the snapshot, and four empty entries a second in a shard that holds a deferred cancel.
