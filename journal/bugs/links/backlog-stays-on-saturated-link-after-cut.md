# After a cut, a backlog stayed on a saturated direct link

**Found by** an independent tester (a model).

**Symptom.** The link from a to b carried 20 kB/s, so b fetched a's log through c. After b had been cut off briefly, it used only the direct link,
and stayed unreachable and 179,000 events behind beside an idle relay. Without the cut it caught up.

**Cause.** `OriginSubscription.compareSources` left the direct link only if the third site had a backlog too, or the origin counted this site as reachable.
After a cut of this site alone, neither holds until the backlog has ended.

**Fix.** The log also moves to the relay if its backlog has not shrunk for 2 s, although the window is open and events arrive. The relay's trial of 10 s still returns it if that route is no better.

**What went wrong.** The first version moved a log whose origin sent nothing, and each move made the origin send its pending cancels again (`PendingCancelBacklogTest`). The second compared
the backlog with that from before the cut, and so moved every backlog that took over 2 s to drain.

**Test.** `SaturatedLinkAfterCutTest`, on a simulated network. It was not run on real links.

**Cost.** A backlog that shrinks, however slowly, stays on the direct link.
