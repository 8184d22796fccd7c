# A rejected FIX quote traded at another site

An independent tester (a model) found it in 0.7.0, without a fault. A quote repriced the offer from 105 to 100, and the venue refused its bid. The next quote repriced the offer to 105. The first got 297=5, and then
site c reported a fill at 100, under the later QuoteID.

**Cause.** The gateway took a side as unable to trade for the rejected quote once its own site had applied a later reprice. Other sites still had the rejected price.

**Fix.** A side that ever had a rejected quote's terms is cancelled, even if a later quote has repriced it, and the answer waits until that cancel is final. A fill at an unanswered quote's price counts as its
trade and has its QuoteID. A side whose reprice the venue refused never had the price, and stays. So the refusal of a reprice is now stored.

**Option not taken.** Keeping the side, and polling until every site has the later reprice, shows that they have stopped. It does not show that their fills have arrived, as a final cancel does.

**Cost.** The later quote's repriced side ends with 150=4. If that quote had come a moment later, it would have been rejected for lack of a side.

**Test.** `QuoteOutcomeTest.aRejectedQuoteWhosePriceWasAppliedIsAnsweredOnlyOnceItCannotTrade`.
