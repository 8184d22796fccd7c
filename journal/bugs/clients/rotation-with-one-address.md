# A session with one address did not outlive a rotation

**Found by.** An independent tester (a model).

**Symptom.** It closed with `AUTHENTICATION_FAILED` without asking its supplier for the new secret.

**Cause.** The logout of a connection with the old secret counted as a refused logon.

**Fix.** Only a refused logon counts.

**Test.** `FailoverTest.sessionWithOneAddressLogsOnAgainAfterARotation`.

**Cost.** One more logon attempt before a session without the new secret closes.
