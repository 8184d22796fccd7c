# A repeated load saved secrets that did not work

**Found by.** An independent tester (a model).

**Symptom.** `accounts load --secrets-output` failed in a cut, and its repeat exited with 0 after the heal. Only the first file's secrets
worked.

**Cause.** The repeat did not see the first load's accounts yet and generated new secrets. The writer keeps the secret of an existing
account.

**Fix.** Rows with a generated secret are marked, and the writer refuses the load if such an account exists with another secret.

**Test.** `AccountLoadScenarioTest`.

**Cost.** `accounts.load` has an optional sixth argument, which a writer on 0.5.0 ignores.
