# A site that restarted while one link was cut took only cancels

**Found by** an independent tester (a model). With only the link between a and c cut, a restarted site a refused orders until the link returned.

**Cause.** The rollback check needs both other sites' answers, and they came only in direct heartbeats. The third site's own view is no
substitute, because the other may hold events that it lacks.

**Fix.** A heartbeat also carries the third site's view of the receiver (`RollbackAnswer`). The relay passes on a view only if its echo proves that it
was taken after the relay first heard of the asking leadership. The answering site needs no change, so it may run release 0.5.0.

**Tests.** `SiteRollbackScenarioTest`: `siteThatRestartsWhileOneLinkIsCutTakesOrders` and `relayedAnswerLetsNoRolledBackSiteFill`.

**Cost.** 53 bytes per heartbeat.
