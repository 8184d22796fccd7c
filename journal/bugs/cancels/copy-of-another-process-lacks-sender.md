# Another process's copy of an old mass cancel ended later postings

**Found by** a developer (a model), who took it for a limit that no design can fix. An independent review (a model) rejected that.

**Symptom.** A session sent mass cancels 1 and 2 at site a, which was cut off. It moved to b, where it repeated 2 and posted. Another process then repeated or resent 1 at b or c, and the posting was cancelled. It was reported, and nothing traded wrongly.

**Cause.** Mass cancel 2 stands for the lower ids of its sender. The other process could not name that sender: a repeat had none, and a resend had that of the new session.

**The review.** It is true that site b cannot tell this copy from the mass cancel of an unrelated session, which must end the posting. But that only shows that the copy lacks a fact which the application can have.
The manual's advice, to repeat only once the original's session has ended, did not help either: its postings outlive it.

**Fix.** `MassCancel.withSenderId` states the first sender, which the application stores with the request, as it does the [first site](../../decisions/resend-site.md). Every repeat, resend and relay then carries it. JSON and Python have `sender_id`.
The nodes are unchanged, so this also works with those of 0.7.0. A successor now needs to repeat only the latest mass cancel of each sender and scope.

| Option that needs nothing of the application | Why not |
|---|---|
| A session also repeats its superseded mass cancels when it moves, and the site logs them | Exact only for the few that it keeps, and it multiplies the commands of every move. Where a shard has forgotten the sender, such a repeat would itself end later postings |
| Ignore a copy whose id is just below a known one | With another process's counter or slower clock, a real mass cancel is ignored. Postings that keep trading are the worse fault |
| Take the sender from the resume token | The token does not say which mass cancels are its session's, and two processes may resume from one |

**What remains.** A copy whose application states no sender is another session's mass cancel, and ends what precedes it. No site can do better: in two runs it receives the same bytes, and in one of them it must end the posting.
Only the first session could tell it, by naming every mass cancel that it has ever sent.

**Cost.** One more stored number per mass cancel. A sender id now has 53 bits instead of 63, so that it is exact in JSON.

**Tests.** `RepeatedMassCancelScenarioTest` and `test_a_resent_mass_cancel_spares_what_follows_a_later_one_of_its_sender`. Two in three mass cancels of the simulator state their sender, and `MassCancelChecker` no longer excuses those.
