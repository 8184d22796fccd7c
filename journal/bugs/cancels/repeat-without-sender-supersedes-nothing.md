# An old mass cancel ended an order that its session sent after a move

Open. Simulator seed 47000675 found it.

**Symptom.** A session sent mass cancels 46 and 237 at site a, moved to site b, repeated 237 and placed an order. When b imported a's backlog, 46 cancelled that order. The
session got the `CANCELLED` report, and nothing traded wrongly.

**Cause.** A session repeats only its latest mass cancel of a scope, which supersedes the lower ids of its `senderId`. Another session of the account had already
repeated 237 with `repeatMassCancel`, whose copy has no sender. So b took the sender's own repeat for a duplicate, and did not record the sender. Nothing at b then superseded 46.

**Options, considered by reading only.** Recording the sender without an event does not suffice, because the other sites infer from b's log which mass cancels b had. Site b must
log a second copy that has the sender, and defer it while it cannot stamp. That ends the rule that a site logs only a first copy, and must tell the sender's repeat from
another sender's reuse of the id.

**Test.** `MassCancelArrivalTest.repeatSupersedesTheEarlierMassCancelOfItsSenderAfterACopyWithoutSender`, expected to fail. The same steps pass if the first copy has the sender.
