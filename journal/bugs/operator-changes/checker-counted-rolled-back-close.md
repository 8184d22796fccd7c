# The checker took a rolled-back site's close for one that the others already had

Simulator seed 41003129 at cdb07ea4 reported that a scheduled close had ended an order which its site accepted after the close. The product was right.

**Cause.** Each site commits its own copy of a scheduled close. A lost site ran on old disks after a false attestation, and gave its copy a sequence number that it
had used before the rollback. The checker compares sequence numbers, so it concluded that the other sites had had that copy for seconds.

**Fix.** A copy whose sequence number another site already has when the copy first appears counts only at its own site. The other sites are checked against their own copies, as before.

**Test.** `TradingDayScenarioTest.closeEndsAnOrderAlthoughARolledBackSiteCommitsItsCopyUnderAnOldSequenceNumber` raised the same alarm before the fix.
