# Python reported a filled order as unknown, and a wrong secret as UNAVAILABLE

**Found by** two independent testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| In a cluster of one site, each filled order with `wait=CONFIRMATION` raised `OutcomeUnknownError` | The confirmation fails at the first fill, before the outcome is complete, and the call ended there | The call then waits for the outcome |
| With `JAVA_TOOL_OPTIONS` set, a wrong secret had the reason `UNAVAILABLE` | The reason was taken from the start of standard error, where the JVM prints a notice | It is taken from the line that starts with `mulberry:` |

**Cost.** None.

**Tests.** `SingleSiteSessionTest.aFilledOrderThatAwaitsAConfirmationHasItsOutcome` and `test_a_jvm_notice_does_not_hide_the_reason_of_a_failed_logon`.
