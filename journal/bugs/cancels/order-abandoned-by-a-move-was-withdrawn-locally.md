# An order that a move abandoned was withdrawn only at the new site

**Found by** the simulator: seed 1,315 on 5545858b, one of 1,200.

**Symptom.** An order rested at site c seven seconds after its session's mass cancel had been accepted at site b.

**Wrong guess.** The named requests ended abruptly, which suggested a limit and a refused withdrawal. A trace of the engine showed that the rest
were named too, but for this site only.

**Cause.** The session held the order while site c was down. The move reported it as `OUTCOME_UNKNOWN`, because its counter id could have been that of a
resend, and the application resent it at site c. The move had marked its uncertain requests as another site's before it abandoned this one.

**Fix.** The move abandons its requests first.

**Test.** `MassCancelSenderTest.anUnsentOrderWhoseOutcomeAMoveMakesUnknownIsWithdrawnAtAllSites`.
