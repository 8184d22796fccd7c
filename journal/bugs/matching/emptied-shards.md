# Emptied shards blocked other dealers

Found by an independent tester (a model). One dealer filled and emptied four shards. Another then got `OVERLOADED` after 6,000 postings of 83,000, also after a restart.

**Cause.** Tables never shrank, and the node limited their total size.

**Fix.** Under rules version 5, `FreeList` releases the pages of a row pool or a tree that have no live row, between entries. It also cleans up tables that grew
under earlier rules. A dealer can still keep a page with one posting, so an account is also charged the free rows up to its peak in each shard, and may hold only as
many as are left.

**Alternatives.** Moving rows would have to rewrite every reference to them. Resetting a table when it is empty fails if one posting of another dealer stays.
Scanning for empty pages each time the count halves misses nearly all of them if postings end in random order, so each page has a count.

**Test.** `PageReleaseTest` and `MemoryGuardTest`.

**Cost.** A count per allocation. A release walks the free list, which is at most four times the rows that it releases. Hash buckets and side tables stay, and count as a 32nd
of a row. The peaks are not replicated, so a restart forgets who left the remaining free rows. A released page serves only tables with the same page size.
