# A mass cancel was accepted after it had been refused

**Found by** an independent tester (a model).

**Symptom.** An account was at its gateway's limit of unanswered requests when it sent a `WithdrawRequest`, and below it when the mass cancel followed.
That mass cancel got `OUTCOME_UNKNOWN` and then `MassCancelAccepted`, which ends the library's retries. The withdrawn order could still run.

**Cause.** A refused command never completes, and that alone kept its mass cancel from being accepted. A withdrawal that the gateway refuses never becomes a command.

**Fix.** A copy that has been refused is never accepted.

**Test.** `MemoryLimitTest.massCancelIsNotAcceptedIfItsWithdrawalMetTheLimit`. **Cost.** None.
