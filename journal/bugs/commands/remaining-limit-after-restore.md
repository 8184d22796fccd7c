# After a restore, `firms list` showed the whole limit as remaining

**Found by.** An independent tester (a model), on nine real nodes.

**Symptom.** A firm had filled 699,822,333 of 700,000,000 before the backup. The restored venue listed 0 used and 700,000,000 remaining, and expired every order of a limited firm.

**Cause.** A restored or replacement site starts with no count, and the command subtracted the sites' counts from the limit whenever all of them answered.

**Fix.** Each shard says whether its site's predecessor may have had fills on that day. The command then leaves `remaining` blank, and says why.

**Test.** `DailyLimitScenarioTest.replacementDoesNotUseItsPredecessorsShareAgain`.

**Cost.** Nothing.
