# One account's requests filled the request tables

Known from the design. Once a node remembered its limit of requests, the busy shards refused every account.

**Cause.** The limit had no count per account.

**Fix.** `RowMeter` counts the retained requests of each account. Beyond the limit, an account may add one while it has fewer than are left of a further quarter.
Cancels are never refused and could use that quarter up, so the excess of the account with the most requests does not count.

**Test.** `MemoryGuardTest`.

**Cost.** Up to 5% of the heap more, and two counter updates per request. Several accounts that flood with cancels together can still fill the tables, for 20 s.
