# A rejected quote traded on its other side

An independent tester (a model) found it in 0.5.0. A quote with an off-tick offer got 297=5, and then a fill of its bid.

**Cause.** Each side was posted without a check, and the answer did not wait for the cancel of the valid side.

**Fix.** The gateway reads the instrument's rules for each quote message, and checks both sides first. The venue can still refuse
one side, for an account's limit or its load. The answer then waits until the other side cannot fill, and is no rejection if it
has filled.

**Rejected.** Rules that are cached for a fixed time would refuse valid quotes after a change. An unbounded wait for the rules
would hold up the cancels behind the quote, so after 500 ms the last known rules are used. The first version also cancelled the
side that the venue had refused; a test showed that.

**Test.** `UnintendedTradesTest.noSideOfAQuoteIsPostedIfOneBreaksARule`, `QuoteOutcomeTest`.

**Cost.** One query to the node per quoted instrument. While a site is cut off, the answer to a half-refused quote waits for it,
as a cancel's final answer does.
