# A repeated QuoteCancel was acknowledged while the quote was live

An independent tester (a model) found it in 0.5.0. With the site down, a second QuoteCancel got 297=1 at once, and the quote later
traded.

**Cause.** The first cancel marked the side withdrawn, so the second awaited nothing.

**Fix.** A side is cancelled again until the venue has applied a cancel.

**Test.** `QuoteOutcomeTest.aSecondQuoteCancelIsNotAnsweredWhileTheQuoteIsLive`.

**Cost.** None.
