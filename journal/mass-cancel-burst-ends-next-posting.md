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

**Still open.** If a series without such a pause includes a mass cancel that the posting's site has not itself logged, the count stays above 0. A lagging site then ends a posting that follows nine mass cancels within 1 s.
An exact answer needs a row per mass cancel, without a bound.

**Test.** `EarlyMassCancelTest`. **Cost.** Four columns per scope.
