# A mass cancel ended what a lagging site accepted after applying it

**Found by** an independent tester (a model).

**Symptom.** Site b had a backlog, and got a mass cancel ahead of it that followed a tombstone or two other mass cancels. It reported the account's orders as cancelled.
The account placed new ones at b, and the same mass cancel ended those up to 5 s later.

**Cause.** Site b [logs no copy](unlogged-mass-cancel.md) of such a mass cancel, so its log did not show what followed it. Each further message, and the import, covered that log up to the limit of 1 s.

**Fix.** Until it has a copy or that limit has passed, the site refuses the scope's postings and orders as `NOT_CAUGHT_UP`. Sparing them there would not do, because the other sites would still end the postings.
A mass cancel that is dated over 1 s in the future causes no refusal, which would otherwise last as long as a step of the clocks.

**Tests.** `UnloggedMassCancelTest`. `MassCancelBurstTest` expected such postings to end. It now counts an unlogged copy as applied, and demands one for each refusal.

**Cost.** Rules version 5. While a site has a backlog, it refuses the scope's requests for about 1 s after each such mass cancel, IOC orders included. An account that keeps sending
three a second at another site is refused for as long as both last.
