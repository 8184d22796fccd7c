# While a site was retired, a protected order took the worse price

**Found by.** An independent tester (a model).

**Symptom.** An order for 700 filled 250 at a price 151 basis points worse, although the other survivor held them at the better one. It
logged 11,838 events; a DAY order logged 170,171. Release 0.5.0 does the same.

**Cause.** A release takes effect at once while a site is retired, so the order releases and matches in a loop. It released the reserve at
the price that its protection excluded, took that for progress, and was suspended and run again. It never asked the peer.

**Fix.** From rules version 5, such an order releases only within its protected price, and only that or a fill counts as progress.

**Test.** `ProtectionAfterRetirementScenarioTest`.

**Cost.** Nothing.
