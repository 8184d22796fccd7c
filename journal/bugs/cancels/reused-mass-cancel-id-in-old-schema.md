# A reused mass cancel id was never refused in schema versions before 3

**Found by** an independent tester (a model), whose script for [a deferred id](reused-id-of-deferred-mass-cancel.md) still failed after that fix.

**Cause.** Those versions have no `ageMillis`, and its null value counted as the mark of a resend.

**Fix.** The gateway reads an absent age as 0.

**Test.** `MassCancelAcceptanceTest.reusedIdIsRefusedInASchemaVersionWithoutAges`. **Cost.** Nothing beyond [that of the refusal](mass-cancel-with-reused-id.md).
