# A shard scanned its postings without end while a home was being retired

An independent tester (a model) found it with `RandomVenueRun`, seed 500078. The shard's deadline never moved, so its leader would propose entries
continuously until the other survivor's vote arrived.

**Cause.** Under a minimum fill quantity, a site releases the reserve of a frozen posting to the home. If that home was being retired, the release was refused.
The site took every refusal for an unusable reserve, and asked for a scan as soon as the reserve was usable, which it already was.

**Fix.** The site leaves the quota alone while the home is not active. The retirement starts a scan anyway, and that one finds the new home.

**Test.** `MinFillQuantityTest.frozenReserveWaitsForTheSuccessorOfARetiringHome`.
