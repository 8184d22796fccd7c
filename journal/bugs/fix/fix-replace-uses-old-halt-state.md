# A trader's replace was checked against an old halt state

An independent tester (a model) found it before 0.6.0. With the node paused for 1 s, a replace during a halt cancelled its order, and one
after the halt was rejected as `HALTED`.

**Cause.** After 500 ms the gateway stopped waiting for the instrument's details, and used the last ones, or none.

**Fix.** The replace of a live order waits for them. If they do not come, or a later cancel has waited 2 s, it is rejected as `UNAVAILABLE`, and the order stays live.

**Failed attempt.** At first every replace waited. `FixGatewayTest.anOrderThatIsReplacedBeforeItsAnswerIsStillAcknowledged` failed, because the replace of
an unanswered order blocked its session. That one still uses the last details after 500 ms; a halt rejects its order anyway.

**Rejected.** The same wait for a quote would delay the cancel of the previous one. A quote does not use the halt state, and the venue checks its sides again.

**Test.** `UnintendedTradesTest.aReplaceWaitsForTheHaltStateOfAStalledNode`.

**Cost.** While the node stalls, a cancel behind a replace waits up to 2 s instead of 500 ms.
