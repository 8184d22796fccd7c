# A halt succeeded without halting

An independent tester (a model) found two ways, with a client written from the manual.

| Trigger | Symptom | Cause | Fix |
|---|---|---|---|
| A dealer had sent any command with the halt's `commandId`, such as 0 or 1 | "halt was applied before the command was resent", and the instrument traded | The log recognized a resend by that id alone | The gateway derives the logged id from the client's id, the account, the command and its arguments |
| The request had two rows | The second instrument or account went on trading | Commands for one subject read only the first row | They refuse a second row |

**Cost.** A command that is sent to a site of 0.7.0, and resent to an upgraded one, is not recognized as a resend. It then runs again, which matters only if another operator has reversed it in between.

**Tests.** `InvocationTest` and `OperatorChangeScenarioTest.commandForOneSubjectRefusesASecondRow`.
