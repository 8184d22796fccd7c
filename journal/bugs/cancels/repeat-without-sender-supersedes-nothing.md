# An old mass cancel ended an order that its session sent after a move

**Found by** simulator seed 47000675.

**Symptom.** A session sent mass cancels 46 and 237 at site a, moved to site b, repeated 237 and placed an order. When b imported a's backlog, 46 cancelled that order. The
session got the `CANCELLED` report, and nothing traded wrongly.

**Cause.** A session repeats only its latest mass cancel of a scope, which supersedes the lower ids of its `senderId`. Another session of the account had already
repeated 237 with `repeatMassCancel`, whose copy has no sender. So b took the sender's own repeat for a duplicate, and did not record the sender. Nothing at b then superseded 46.

**Fix.** From rules version 7, a site that has a mass cancel only without a sender logs the first repeat or resend that names one, and defers it while it cannot stamp. A first copy
with a known id is another sender's reuse, and records nothing. Recording the sender without an event would not suffice, because the other sites infer from b's log which mass cancels b had.

**Checker.** It now also demands the session's order if a copy lacks a sender, unless the session has since sent a later mass cancel of that scope. The session then repeats only the later one, and a site that
first gets another process's copy of the earlier one cannot tell whose it is, [unless the application states the sender](copy-of-another-process-lacks-sender.md). Seed 9127 of release 0.7.0 was the checker's error: a new session resent an order, but not the unanswered mass cancel before it,
as the manual asks. Such a resend now counts like that of another process.

**Test.** `MassCancelArrivalTest.repeatSupersedesTheEarlierMassCancelOfItsSenderAfterACopyWithoutSender` and `deferredRepeatAddsItsSenderOnce`. **Cost.** One more event per shard in that case.
