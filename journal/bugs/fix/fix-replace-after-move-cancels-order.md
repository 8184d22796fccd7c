# After a move to another site, a replace cancelled its order

An independent tester (a model) found it before 0.6.0. A trader sent a mass cancel and at once an order. Once the gateway had moved,
the replace of that order was rejected as `TARGET_CLOSED`, and the order was gone.

**Cause.** The venue compares `replacedTimestamp` with the mass cancel's cut-off in its own log. At a site that imported the mass cancel, that is up to
1 s later than at the site that accepted both.

**Fix.** The gateway adds 1 s to the timestamp of an order from another site. A later mass cancel has a cut-off beyond that, and still ends the replacement.

**Test.** `TraderReplaceTest.aReplacementAtAnotherSiteIsDatedAfterEarlierMassCancels`.

**Cost.** Nothing.
