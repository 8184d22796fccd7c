# `accounts load` set limits on the account `operator`

**Found by.** An independent tester (a model).

**Symptom.** A file changed limits that `accounts limit` refuses to change.

**Cause.** The load did not check for the account that the configuration defines.

**Fix.** It refuses a row that changes that account. A row that changes nothing still loads.

**Test.** `OperatorChangeScenarioTest.loadDoesNotLimitTheInitialOperator`.

**Cost.** Nothing.
