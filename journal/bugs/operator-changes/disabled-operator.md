# A disabled operator kept its rights

**Found by.** An independent tester (a model).

**Symptom.** After `accounts disable`, an operator could still read the history, halt the venue and enable itself.

**Cause.** Only the engine checked whether an account is disabled, and an operator's commands and queries never reach that check.

**Fix.** The gateway refuses a disabled operator's logon, and ends its sessions before their next message, with `ACCOUNT_DISABLED`.

**Test.** `AccessControlTest.refusesADisabledOperatorAndEndsItsSessions`.

**Cost.** An operator that disables itself can be logged out before the answer.
