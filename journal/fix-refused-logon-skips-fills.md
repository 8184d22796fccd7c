# Refused logons made QuickFIX C++ skip fills

An independent tester (a model) found it in 0.5.0. After ten logons with a rotated secret, QuickFIX C++ 1.15.1 never delivered the
two fills made meanwhile.

**Cause.** The refusal was a Logout outside the session, with sequence number 1. That engine counts every Logout as the next
message, so it had passed the numbers that the fills then got.

**Fix.** A Logon that continues a session is refused with a Reject that has sequence number 1 and PossDupFlag. It still carries
the cause. A Logon with MsgSeqNum 1 or a reset keeps its Logout, because no report can be skipped then. A Logout that overtook a
resend had the same effect, and is no longer sent.

**Rejected.** Closing silently hides the cause. Skipping one outbound number per refusal lets an unauthenticated client write to
the disk, and still loses messages that were in flight when the previous connection ended.

**Test.** `FixConnectionTest.refusesALogonThatContinuesASessionWithoutALogout`,
`BlockedSessionTest.noLogoutOvertakesQueuedMessages`.

**Cost.** A protocol change: a client that read the cause from the Logout finds it in its message log.
