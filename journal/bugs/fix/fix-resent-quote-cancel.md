# A resent QuoteCancel ended later quotes

An independent tester (a model) found it in 0.5.0. The PossResend of an answered QuoteCancel cancelled the quotes and postings
made since.

**Cause.** Cancels were exempt from the documented rule that such a repeat is ignored.

**Fix.** The rule applies to them too.

**Test.** `QuoteOutcomeTest.aResentQuoteCancelSparesLaterQuotes`.

**Cost.** A new cancel that reuses a QuoteID must not have PossResend.
