# A message behind a gap ran without its lookup

A reviewer (a model) suspected it before 0.6.0, and a test confirmed it. A message whose instrument lookup was abandoned must be refused as `UNAVAILABLE`.
If it had waited behind a sequence gap, it was translated instead, with a missing symbol or old rules.

**Cause.** The gap kept only the message's text.

**Fix.** It also keeps the mark of the abandoned lookup, and the time of the message's real arrival.

**Test.** `BlockedSessionTest.anOrderWhoseLookupWasAbandonedIsStillRefusedAfterAGap`.

**Cost.** Nothing.
