# The reprice of a rejected quote was called accepted

An independent tester (a model) found it before 0.6.0. During a halt a dealer sent a quote and, without waiting, a new price. The answers were
297=5 and 297=0, although nothing was ever live.

**Cause.** The venue rejects such an amend as `TARGET_CLOSED`. The gateway took that for a side that had sold out, which is no rejection.

**Fix.** A quote is rejected if a side that it reprices ends without having been live.

**Test.** `QuoteOutcomeTest.aRepriceOfAQuoteThatWasNeverLiveIsRejected`.

**Cost.** None.
