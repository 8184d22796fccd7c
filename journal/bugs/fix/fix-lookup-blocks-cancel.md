# A symbol lookup blocked the FIX cancels behind it

An independent tester (a model) suspected it from the code, and a test showed it. While the gateway's site was stopped, a cancel behind an
order for a new symbol was never relayed to another site. The session was logged out after 30 s.

**Cause.** Messages are translated in order, and the order waited for its lookup for the whole request timeout.

**Fix.** A cancel gives the lookups ahead of it 2 s. Their messages are then rejected as `UNAVAILABLE`. A fixed timeout would also reject
orders during every slow failover. A mass cancel's own lookup is never abandoned, because it cannot run without the instrument.

**Test.** `UnintendedTradesTest.aSymbolLookupAtAStoppedSiteDoesNotBlockTheCancelBehindIt`.

**Cost.** Such an order is rejected even if the site answers a moment later.
