# An earlier fill reduced a refreshed quote

An independent tester (a model) found it in 0.5.0. A dealer repeated a quote of 1,000 just after a fill of 50 at another site. 950
stayed open, and the fill had the new QuoteID.

**Cause.** A side that looked unchanged was kept for its time priority, but the gateway cannot see fills that are on their way.

**Fix.** A side with a size is always posted anew. A side with only its unchanged price keeps its priority. A repriced side gets
the new QuoteID when the venue applies the price.

**Rejected.** The side could be kept, and increased when an earlier fill arrives. But clocks may differ by far more than a fill's
flight time, so timestamps cannot say which fill was earlier. A side that such a fill sold out would also need a new posting,
which could escape a mass cancel.

**Test.** `QuoteOutcomeTest.aFillInFlightNeitherReducesARefreshedQuoteNorGetsItsQuoteId`.

**Cost.** Repeating a size loses time priority, and takes a cancel and a post.
