# A cancel that was repeated at another site never became final

Found by an independent tester (a model). A session got `CANCELLED` at a cut-off site, moved, and sent the same cancel. After the heal it had only `CANCEL_PENDING`.

**Cause.** The second site took the first one's event as the answer to its own copy, and logged only `TOMBSTONE_REMOVED`. The session's stream had passed that answer.

**Fix.** The node sends `CancelEnded` for that event, in the stream and in a repeated answer. If the cancel is still open, the library reads its final report
with a status query and delivers it as a repeated answer.

**Alternatives and mistakes.** Logging a `CANCELLED` for each copy would give every remote cancel of an order two final reports. Remembering final reports in the library would not survive a restart.

**Test.** `ResendScenarioTest.aCancelThatIsRepeatedAtASiteWithoutItsFinalReportGetsThatReport`. Random seeds resend cancels at any site.

**Cost.** One message in schema version 4. Older libraries skip it, and still wait.
