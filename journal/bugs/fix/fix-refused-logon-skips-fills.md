# Refused logons made QuickFIX C++ skip fills

An independent tester (a model) found it in 0.5.0. After ten logons with a rotated secret, QuickFIX C++ 1.15.1 never delivered the
two fills made meanwhile.

**Cause.** The refusal is a Logout outside the session, with sequence number 1. That engine counts every Logout as the next
message, so it had passed the numbers that the fills then got.

**Fix.** The refusal stays a Logout. The gateway counts the refusals of each existing session. Each also used a number of the client,
so the gap before its next accepted Logon bounds how many were its own; for a new session that gap is the count.

- That many numbers from the gateway's Logon on carry no report.
- The skipped numbers can also belong to reports that were lost with the previous connection. The client's first message shows which
  number it expects, and the reports among the skipped ones are sent as new messages with PossResend.

A Logout that overtook a resend had the same effect, and is no longer sent.

**Why copies cannot be avoided.** An engine that lost the last report and counted one refusal sends the same bytes as one that lost
nothing and answered the refusal without counting it. Only a client that does not answer refusals is known not to need copies.

**Failed attempt.** The first fix refused a continuing Logon with a Reject, which engines discard. That hid the cause from the application,
and broke the promise of a Logout. It had rejected skipping numbers, because that alone loses the reports in flight.

**Test.** `RefusedLogonsTest`, `FixConnectionTest.refusesALogonThatContinuesASessionWithALogout`,
`BlockedSessionTest.noLogoutOvertakesQueuedMessages`.

**Cost.** A refusal writes two properties of an existing session. After its own refused logons, a client can get Heartbeats, and up to
one marked copy for each refusal.
