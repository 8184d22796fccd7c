# A live quote's answer waited for a partition to heal

An independent tester (a model) found it before 0.7.0, with 1,000 quotes a second and site c partitioned for 14 s. Of 28,000 quotes, 43 were answered only at the heal, and two of those had been live.
Without a partition, the same cause put answers out of order.

**Cause.** Under a backlog, the cancel of a side can overtake its posting, which the venue then rejects. That cancel is final only once every site has acknowledged it. The next quote's
answer waited until the cancel was final or the side was in the state `PENDING_CANCEL`, which the rejection had ended.

**Fix.** No answer waits for the cancel of a side that cannot fill.

**Wrong guess.** The new wait for replaced sides was the suspect, but it had already dropped the rejected side.

**Test.** `ReplacedSidesTest.noAnswerWaitsForACancelThatOvertookItsPosting`.
