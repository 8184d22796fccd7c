# A resent quote with a reused QuoteID was ignored

An independent tester (a model) found it by reading before 0.7.0, and a test confirmed it. If a dealer uses one QuoteID for each instrument, a quote that is lost with its connection and
resent with PossResend got no answer, and the previous price stayed live.

**Cause.** A repeat was recognized by its QuoteID alone, as [a QuoteCancel's once was](fix-resent-quote-cancel-is-dropped.md).

**Fix.** The key includes a hash of the symbols, prices and sizes. A resend with other terms is unknown, so it withdraws the previous quote and gets `OUTCOME_UNKNOWN`.
So does the resend of a quote that release 0.6.0 stored. TransactTime is left out, because applications renew it.

**Limit.** A resend whose QuoteID and terms both equal those of an earlier message cannot be told from its repeat. A dealer who uses PossResend needs unique QuoteIDs.
Such a resend first got no answer at all. It now changes nothing, and gets a BusinessMessageReject with `REQUEST_ID_REUSED`. Repeating the earlier answer would be wrong
if the message is new: "cancelled" while a later quote is live. Running it would end later quotes if it is a repeat. `RepeatedCancelAndQuoteTest` covers both types.

**Test.** `UnknownResendTest.aQuoteWithAReusedIdAndOtherTermsIsNoRepeat`.
