# Dealers' changes stopped the rotation of a secret, and a resend grew the log

An independent tester (a model) found both on real processes.

**Symptom.** While 20 dealers changed their quote protection once a second, `accounts rotate` timed out, and the old secret still logged on. A disabled dealer that resent one old command added 2,400 permanent changes in 15 s.

**Cause.** The writer published a definition only once another site's log *equalled* its own, which never happens at more than one change per round trip. A resend committed an empty change, to have something to wait for.

**Fix.** A definition is published once another site holds it: its head or a fetched batch shows that. A resend waits for the first copy's change, unless it is an operator's definition.

**Tests.** `SharedPoolScenarioTest.definitionIsPublishedWhileADealerKeepsChangingItsControls` and `resentCommandAddsNoChange`.
