# A replacement's nodes reported ready during its join

**Found by** a developer (a model), who had recorded it as a limit.

**How it showed.** A node that led no shard was ready, although its site refused every order.

**Cause.** Only a leader's wait for the other sites counted against readiness.

**Fix.** Every replica of a replacement counts as waiting until it has applied the site's first own event.

**Test.** `ReplacementStartScenarioTest.noNodeOfAReplacementIsReadyDuringItsJoin`.

**Cost.** Nothing.
