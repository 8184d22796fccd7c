# An earlier fill reduced a refreshed quote

An independent tester (a model) found it in 0.5.0. A dealer repeated a quote of 1,000 just after a fill of 50 at another site. 950
stayed open, and the fill had the new QuoteID.

**Cause.** A side that looked unchanged was kept for its time priority, but the gateway cannot see fills that are on their way.

**Fix.** A side with a size is always posted anew, and names its predecessor in `replacedRequestId`. Under rules version 5 the shard remembers the
priority of a cancelled posting for 2 s. It gives that to one successor with the same open terms, and tells the other sites with
`PRIORITY_INHERITED`. A repriced side gets the new QuoteID when the venue applies the price.

**Failed attempt.** The first fix only posted the side anew. That broke the promise that an unchanged side keeps its priority.

**Rejected.** The side could be kept, and increased when an earlier fill arrives. But clocks may differ by far more than a fill's
flight time, so timestamps cannot say which fill was earlier. A side that such a fill sold out would also need a new posting,
which could escape a mass cancel.

**Test.** `QuoteOutcomeTest.aFillInFlightNeitherReducesARefreshedQuoteNorGetsItsQuoteId`,
`StockClientTest.anUnchangedSideKeepsItsTimePriority`, and `ReplacementTest` in the engine.

**Cost.** Repeating a size takes a cancel and a post, and the side gets a new OrderID. `Post` has eight more bytes. Until all sites are
upgraded, the side loses its priority.
