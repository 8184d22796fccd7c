# After a cut, a backlog stays on a saturated direct link

**Found by** an independent tester (a model). It is open, and no fix has been tried.

**Symptom.** The link from a to b carried 20 kB/s, so b fetched a's log through c. After b had been cut off briefly, it used only the direct link,
and stayed unreachable and 179,000 events behind beside an idle relay. Without the cut it caught up.

**Cause.** `OriginSubscription.compareSources` leaves the direct link only if the third site has a backlog too, or the origin counts this site as reachable.
After a cut of this site alone, neither holds until the backlog has ended.

**Test.** `SaturatedLinkAfterCutTest.backlogMovesToTheRelayAfterACut` is expected to fail.

**Attempt that was not merged.** `OriginSubscription` moved a backlog that grows after a cut to the relay. No time was left to test that on real links.
