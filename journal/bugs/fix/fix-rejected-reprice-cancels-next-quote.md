# A rejected reprice cancelled the next quote

An independent tester (a model) found it in 0.5.0. Of two reprices the first got 297=5 and the second 297=0, yet the book was
empty.

**Cause.** A rejection cancelled its sides although a later quote had taken them over.

**Fix.** A side records its last reprice, and only that one's rejection cancels it. A reprice with an unknown outcome, which
cancels its side, was answered with 297=0, and is now rejected.

**Test.** `QuoteOutcomeTest.aRejectedRepriceLeavesTheNextQuoteLive`.

**Cost.** None.
