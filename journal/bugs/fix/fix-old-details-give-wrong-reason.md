# A FIX rejection named a rule or a halt that had ended

An independent tester (a model) found it before 0.6.0. With the node paused for 1 s, a valid quote got `INVALID_PRICE` for an earlier tick size,
and the replace of an unanswered order got `HALTED` after the resume.

**Cause.** These messages wait only 500 ms for the instrument's details, and then use the last ones.

**Fix.** If details from before the message would refuse it, the reason is `UNAVAILABLE`.

**Rejected.** Without the check, the valid side of an invalid quote could trade. For a longer wait, see [the earlier attempt](fix-replace-uses-old-halt-state.md).

**Test.** `InstrumentChecksTest`.

**Cost.** The client must send such a message again.
