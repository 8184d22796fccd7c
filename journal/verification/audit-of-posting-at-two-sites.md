# The audit failed a valid history with one posting id at two sites

**Found by.** An independent tester (a model). A dealer sent a posting to a and c, and its cancel to c and b. `mulberry audit` reported "ends with filled_quantity 10, but its fills sum to 0".

**Cause.** The cancel at b was a tombstone, whose total covers the postings of all sites. The concurrent `CANCELLED` of c came first in the history, so the audit had forgotten that posting.

**Fix.** While a tombstone is pending, `ConcurrentCloses` keeps the closed postings of its target. The `IMPORTED` events tell which of them were still open at the tombstone's site,
so exactly one total is accepted, as before.

**Rejected.** Accepting the total either with or without a closed posting, which would pass a wrong one.

**Test.** `HistoryAuditTest.tombstoneTotalIncludesAClosedPostingUntilItsSiteImportsTheClose`.

**Cost.** The audit holds one entry per pending tombstone.
