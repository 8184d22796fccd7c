# A repriced quote's fills had the old Account

An independent tester (a model) found it in 0.5.0. A quote with only a price and another Account was accepted, and filled under
the old Account.

**Cause.** A reprice kept its posting without comparing the Account and Parties.

**Fix.** It is rejected, as such a replace is.

**Rejected.** Changing the posting's Account would give it to fills that are already on their way.

**Test.** `QuoteOutcomeTest.aRepriceCannotChangeTheAccount`.

**Cost.** None.
