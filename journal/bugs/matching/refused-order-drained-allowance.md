# A refused order moved all of a firm's allowance to its site

An independent tester (a model) found it on real processes.

**Symptom.** An order of 9,000,000 expired with 8,900,000 left. Its site kept all of that, and once it was down, orders of 100 expired at both others.

**Cause.** The emptied pools asked for a refill once, while the order still waited, and never again without an order of their own. Allowance that a shard had got for an order which then filled nothing stayed there too.

**Fix.** The side that holds the allowance returns it. A second after the last demand, a shard gives its pool what exceeds twice the usual grant. A pool that has collected or been given that much asks its peers
for their balances, and evens out with one that has less than half.

Letting the lenders repeat their request was the first idea. They cannot tell when to stop: the rich site's pool looks empty while one of its shards holds the allowance.

**Test.** `DailyLimitScenarioTest.allowanceThatAnOrderDidNotUseReturnsToTheOtherSites`.
