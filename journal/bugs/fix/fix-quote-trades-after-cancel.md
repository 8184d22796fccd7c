# A quote traded after its cancel or its rejected replacement

An independent tester (a model) found it in 0.5.0. A QuoteCancel by ISIN got 297=1, and a MassQuote of 101 entries 297=5. Both old
quotes then filled.

**Cause.** A cancel's symbol was never resolved, and some refusals came before the old sides were collected.

**Fix.** A cancel finds its instrument by Symbol, SecurityID or the national number in an ISIN, and is rejected if none exists.
Every refused quote withdraws each instrument that it may name. A second cancel no longer gets its answer while the first is on
its way.

**Test.** `QuoteOutcomeTest`.

**Cost.** A QuoteCancel of a symbol that the gateway has not seen since its start waits up to 500 ms for a lookup.
