# One account's requests filled the request tables

Known from the design. Once a node remembered its limit of requests, the busy shards refused every account.

**Cause.** The limit had no count per account.

**Fix.** `RowMeter` counts the retained requests of each account. Beyond the limit, an account may add one while it has fewer than are left of a further quarter.
Cancels are never refused and could use that quarter up, so what an account adds beyond its allowance does not count against the others.
At first only the account with the most requests was treated so, and two accounts could still fill the tables.

**Test.** `MemoryGuardTest`.

**Cost.** Up to 5% of the heap more, and two counter updates per request. At the limit, each request also updates a map.
