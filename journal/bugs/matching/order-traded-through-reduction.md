# An order traded through a pending reduction

An independent tester (a model) found it on real processes, with no fault.

**Symptom.** While 9,000,000 at 100 were reduced to 5,000,000, an order for 100,000 that could wait paid 101 at once, or was told `SOLD_OUT`.

**Cause.** A frozen posting has no weight in its book's tree, so no search saw it.

**Fix.** Each book's frozen postings are indexed apart, derived from their flags. An order that may wait matches only up to the best price that one of them will have, and then waits. One that may not gets `NO_LOCAL_QUOTA`.
A reduction whose home is unreachable, or that needs an unreachable site's quota, delays nothing.

**What failed.** At first the order only waited. Then the site where the reduction ended first gave the posting to a younger order, so the order claims meanwhile. And an older all-or-none order that needs the frozen posting
takes nothing in the match, so younger waiting orders fill nothing until the reduction has ended.

**Cost.** Such an order waits for up to two round trips, and its claim can move quota of worse postings that it then does not need. Every order reads one small map.

**What remains.** An order that may not wait passes over the posting, and the record of its fill does not name that price.

**Tests.** `ContendedClaimTest.orderAwaitsAPendingReduction` and the three after it, and `CentralBookPropertyTest`.
