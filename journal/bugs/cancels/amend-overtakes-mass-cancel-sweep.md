# An amend changed a posting that a mass cancel had ended

**Found by** a developer (a model), reading the code. An amend sent just after an accepted mass cancel was answered `AMENDED`, and its posting was then cancelled. It could not fill in between.

**Cause.** An amend tested only the posting's cancelled flag, which the sweep sets later.

**Fix.** From rules version 5 an amend first does the sweep's work for its own posting, so the cancel's report precedes the amend's `TARGET_CLOSED`.
A [held](mass-cancel-repeat-without-age.md) posting is still amended, because it may resume.

**Test.** `AmendAfterMassCancelTest`. **Cost.** One lookup per amend during a sweep.
