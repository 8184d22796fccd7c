# Accounts that differed only in letter case

**Found by.** An independent tester (a model).

**Symptom.** `accounts load` created `Trader-1` beside `trader-1`. Accounts cannot be deleted.

**Cause.** Only symbols had that check.

**Fix.** The command refuses a new account that differs from another only in case. Existing pairs still load.

**Test.** `VenueSessionTest.anAccountThatDiffersOnlyInCaseIsRefused`.

**Cost.** Such a name must be changed.
