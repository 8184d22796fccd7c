# Python reported a resend that it could not send as rejected

**Found by.** An independent tester (a model). It was in no release.

**Symptom.** A restarted application resends its unanswered orders. If the lookup of the symbol failed, as while the site is unavailable, `submit(order, resend=True)`
raised `RequestRejectedError`, which means that the request changed nothing. An application that then sends it under a new id trades twice.

**Cause.** `mulberry session --json` left `request_id` out of every error that preceded the send. That is true of the copy, but says nothing of the earlier one.

**Fix.** Every error of a resend has its `request_id`, so Python raises `OutcomeUnknownError`. The Java library's `resend` has the same rule for refusals that are not logged.

**Test.** `test_a_resend_that_cannot_be_sent_leaves_the_outcome_unknown` in `python/tests/test_session.py`.
