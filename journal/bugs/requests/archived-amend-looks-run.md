# A rejected amend was resolved as having run

**Found by** an independent tester (a model). Once the home's log with the rejection was archived, the status was only `AMEND_PENDING`.

**Cause.** `RequestStatusQuery` took that report for an outcome, although the final one is in another log.

**Fix.** Near the archive it is no outcome, like `CANCEL_PENDING`, so the query fails with `HISTORY_EXPIRED`.

**Test.** `ArchivedAmendTest`.

**Cost.** Nothing.
