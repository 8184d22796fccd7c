# A quote stayed live after its cancel-on-disconnect was lost

An independent tester (a model) found it in 0.5.0. A cut-off site reported a quote's cancel as pending, and was replaced. The
quote traded after a later quote and its cancel.

**Cause.** The gateway took the side for ended, and only a logon repeated a cancel that the session had not sent itself.

**Fix.** The loss of a shard's history repeats its pending cancels too.

**Test.** `QuoteOutcomeTest.anUnsolicitedCancelThatIsLostWithItsSiteIsRepeated`.

**Cost.** None.
