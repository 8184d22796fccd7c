# A site gave away the quota that its older order needed

**Found by.** An independent tester (a model).

**Symptom.** Three sites bid for a block at 99, two of them with a limit of 101. The oldest order expired in most trials, and often nobody
bought the block.

**Cause.** The granter subtracted its older orders from all quota within the requester's limit, and then sent the best price first.

**Fix.** It keeps the best prices for its older orders, and grants from what follows them.

**Test.** `ContendedQuotaTest.oldestOrderKeepsTheBlockFromYoungerOnesWithAWiderLimit`.

**Cost.** One tree lookup per older order and grant. Rules version 5.
