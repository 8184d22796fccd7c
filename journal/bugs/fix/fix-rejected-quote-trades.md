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

## During an upgrade

An independent tester (a model) saw 21 fills of rejected quotes in one load run through an upgrade from 0.5.0. The three that its record shows were sent by the old gateway, just after its site restarted.
The same load with repeated restarts of that site repeats it, under rules version 4:

| Gateway | Restarts | Fills of rejected quotes |
|---|---|---|
| 0.5.0 | 10 | 61 |
| 0.6.0 | 8 | 0 |

The old gateway gave a side its new QuoteID when it sent the reprice. Other sites filled it during the restart, and the restarted site then refused the reprice.

The new gateway could still do it with a quote that the old one had left unanswered. That release stored neither that the quote had traded nor which amend had repriced a side,
and it kept an unchanged side without a request. In the last case the answer also waited for the next logon.

**Fix.** An entry awaits all its sides. Any fill of a side without a stored reprice counts as the entry's.

**Test.** `InheritedQuoteTest`.

**Cost.** An inherited quote whose side had filled under an earlier QuoteID is answered as accepted and withdrawn, instead of rejected.
