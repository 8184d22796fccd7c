# A QuoteCancel was acknowledged while a rejected quote was live

An independent tester (a model) suspected it from the code before 0.6.0, and a test confirmed it. The venue refused one side of a
quote, and the gateway sent the cancel of the other. A QuoteCancel then got 297=1 at once, although that side could still fill.

**Cause.** The gateway gave the side the state `PENDING_CANCEL` when it sent its own cancel. Elsewhere that state of a quote means
that the venue has stopped filling it.

**Fix.** The side is marked as rejected, and changes its state only on the venue's report. A later quote or QuoteCancel waits for that.

**Test.** `QuoteOutcomeTest.aQuoteCancelIsNotAnsweredWhileASideOfARejectedQuoteIsLive`.

**Cost.** One more field in a stored quote side.
