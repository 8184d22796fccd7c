# A quota query scanned its whole shard, and made half of the quota look reclaimed

**Found by** a developer (a model), while tracing why `bench` reported [0.52 of a cut-off site's quota as reclaimed](../../measurements/release-0-7-0.md#a-partition-of-60-s-and-its-heal), against 0.69 with 0.6.0.

**How it showed.** A run reported a `reclaimed_ratio` of 0.58, while the nodes' `stranded_quantity` fell by 67.5%. Fifteen seconds after the heal, a profile still showed quota queries
at the site that `bench` had asked just before it.

**Cause.** A query read every row of its shard's postings, 128 per round trip between the gateway and the leader, to find the eight or so of one instrument. `bench` asks for 500 instruments
at each end of the cut: some 30,000 steps or more, which wait for the loops' background share. So the first sample ran into the fence, and the second into the heal, after which the site had new quota.
The reserve was as full as in 0.6.0, and was reclaimed.

**Fix.** An instrument with up to 128 postings is read from its two books in one step, in the same order as before. A larger one is still scanned by row, which lists each posting once although the book changes between pages.
The measurement in `bench` is unchanged, and [now gives 0.68](../../measurements/heal-at-the-peak.md).

**Wrong guess.** Parking that is 100 ms late counts as background work, so the reserve was thought to be incomplete when the cut began. The gauge refuted that, and parking is unchanged.

**Cost.** None.

**Test.** `QueryTest.listsTheQuotaOfASmallBookInOnePageHoweverLargeItsShardIs`.
