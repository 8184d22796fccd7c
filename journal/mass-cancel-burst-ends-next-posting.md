# A burst of mass cancels ended the sender's next posting

**Found by** an independent tester (a model). A dealer at a sent a mass cancel and a posting every 100 ms while b was cut off. At the heal, b cancelled the last posting.

**Cause.** Site b logged copies of the mass cancels [ahead of its backlog](mass-cancel-waits-behind-backlog.md), and merged all but eight. A merged slot cannot record that a has the original,
so it covered what a accepted in the next second.

| Attempt, on paper | Why not |
|---|---|
| Name the original's index in the copy | It needs a new event, because the third site can import the copy first |
| Spare a posting whose site has applied a later mass cancel | That site may still lack a merged one of another site |

**Fix.** A scope counts, by site, the merged mass cancels that the site may lack, and each imported copy lowers the count. At 0, the merged slots cover nothing of that site.
Counting restarts after a pause of 1 s between mass cancels.

That was not enough. Under load, a lagging site had accepted a mass cancel of its own just before a burst, so the count stayed above 0. A site now also logs at most two early copies per scope and second
of acceptance. None is then merged while it matters, and the others [end their known targets](early-copy-limit-drops-mass-cancel.md) without being logged.

**Still open.** A client can repeat nine mass cancels within 1 s at a lagging site. A posting from the next second is then cancelled if it is at the third site, or if the series includes a mass cancel that its site has not logged.
An exact answer needs a row per mass cancel, without a bound.

**Test.** `EarlyMassCancelTest`. **Cost.** Four columns per scope.
