# An increase that was forwarded to a lost site was sold twice

**Found by** an independent tester (a model). The audit had reported the case earlier, and a tolerance had been added instead of a fix.

**How it showed.** A posting of 90 was increased to 1,000 from another site. Its home executed that, sold 940 and was lost. The new home executed
the amend again and sold 970. Traders held accepted fills of 1,910, and the dealer was told that 30 were in doubt.

**Cause.** The new home ran an inherited amend like a new one.

**Fix** (rules version 5). An inherited increase is final as requested, but `INCREASE_IN_DOUBT` puts what it adds in doubt. The dealer hears 940.
Rejecting the amend was the other option, but the dealer would hear 30, repeat the amend and sell the same inventory.

Reading the fix showed a second path. The lost home can complete a reduction from a survivor's frozen share, and issue that quantity again for a
forwarded amend. At the new home that amend superseded the pending reduction and unfroze the share. It is now rejected with `SITE_RETIRED`.

**Checkers.** The audit's `PostingCheck` and the simulator's `EscrowChecker` count a request once if a survivor executed it too. The audit takes the
largest of several void totals instead of their sum.

**Tests.** `InheritedPostingScenarioTest`: `increaseThatTheLostHomeMayHaveSoldIsInDoubt` and `increaseDoesNotReleaseSharesThatTheLostHomeMayHaveIssuedAgain`.
`CheckersTest` and `PostingCheckTest` show that the checkers fire.

**Cost.** A new event type. An increase that was sent while its home was already down is in doubt too, because no survivor can tell the two cases apart.
A retirement during an upgrade still runs under the old rules.
