# A burst of mass cancels ended the sender's next posting

**Found by** an independent tester (a model). A dealer at a sent a mass cancel and a posting every 100 ms while b was cut off. At the heal, b cancelled the last posting.

**Cause.** Site b logged copies of the mass cancels [ahead of its backlog](mass-cancel-waits-behind-backlog.md), and merged all but eight. A merged slot cannot record that a has the original,
so it covered what a accepted in the next second.

| Attempt, on paper | Why not |
|---|---|
| Name the original's index in the copy | It needs a new event, because the third site can import the copy first |
| Spare a posting whose site has applied a later mass cancel | That site may still lack a merged one of another site |

**First fix.** A scope counts, by site, the merged mass cancels that the site may lack, and each imported copy lowers the count. At 0, the merged slots cover nothing of that site.
Counting restarts after a pause of 1 s between mass cancels.

That was not enough. Under load, a lagging site had accepted a mass cancel of its own just before a burst, so the count stayed above 0. A site now also logs at most two early copies per scope and second
of acceptance. None is then merged while it matters, and the others [end their known targets](early-copy-limit-drops-mass-cancel.md) without being logged.

**The counts were replaced.** A client could still repeat nine mass cancels within 1 s at a lagging site. A posting from the next second was then cancelled if it was at the third site, or if
the series included a mass cancel that its site had not logged. `MergedMassCancels` now keeps a row, with all copies, for each merged mass cancel that some site may lack.
The new random test failed in 20 of 20 seeds with the counts, and passes 400 with the rows.

**Still open.** A shard keeps 32,768 such rows, and one that it evicts counts as not applied (`MergedMassCancelLimitTest`). Any bound has this limit: a cut-off site must accept any number of mass cancels,
and the answer depends on whether the other site has logged every one of their ids. Ending the posting is the safer error.

**Tests.** `EarlyMassCancelTest` and `MassCancelBurstTest`. **Cost.** Seven columns per scope, and up to 3 MB per shard during a cut.
