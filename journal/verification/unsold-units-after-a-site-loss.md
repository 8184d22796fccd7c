# 386 units could not be bought after a site was lost

**Found by** the audit of release 0.1.0, [once](audit.md). **Not reproduced,** so it has no test.

**Attempts.**
- Independent testers (models) did not see it in 70 retirements.
- Some 1,700 simulator runs of seeds up to 600, on four commits, found no stranded quota. Each that completes buys out one side of every book.
- A smaller repeat of the original audit (seed 60, one node per site, 2,000 requests/s) proved nothing: its checker stopped at an amend whose posting was not in the record.

The likeliest cause is still that the final order was refused with `HISTORY_LOST`, which the recorder now retries.
