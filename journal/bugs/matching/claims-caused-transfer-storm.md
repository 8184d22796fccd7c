# Claims caused a transfer storm

An independent tester (a model) found it on real processes, with no fault.

**Symptom.** 800 large orders in one book caused 3,063 transfers, against 8 without claims, and 214 of them waited for their whole quota wait.

**Cause.** Claims were served at every change of the book, one transfer each, without the rate limit. And in such a book the fills that a claim needs change faster than quota can follow.

**Fix.** Claims share the rate limit of requests, with one transfer for all of them. A busy book in which four large claims pile up gathers instead. The rate limit alone left most orders waiting to their end; [the decision](../../decisions/contended-claims.md) has the figures.

**Cost.** A claim can wait up to one one-way delay for its transfer. Orders of a congested book get several fills within their bound, as in 0.6.0.

**Tests.** `ContendedClaimTest.largeOrdersInABusyBookStayWithinTheRateLimitAndFill` and `CentralBookPropertyTest`.
