# A resent QuoteCancel with a reused QuoteID was dropped

An independent tester (a model) found it before 0.6.0; 0.5.0 did not have it. A dealer cancelled one symbol, and later sent
the cancel of another with the same QuoteID and PossResend. It got no answer, and the quote traded.

**Cause.** The fix that keeps a resent QuoteCancel from ending later quotes recognized a repeat by its QuoteID alone, although
QuoteIDs may be reused.

**Fix.** A QuoteCancel is a repeat only if its QuoteCancelType and symbols are the same too.

**Test.** `QuoteOutcomeTest.aResentQuoteCancelRunsIfItsQuoteIdWasUsedForAnotherScope`.

**Cost.** None.
