# A node accepted a join before the retired site's logs were closed

**Found by** a developer (a model), reading the code. Sent with `Session.runOperatorCommand`, `site.join` succeeded during a retirement. That answer tells an operator
to empty disks that may hold the only copy of confirmed fills, and `status` stopped warning of it.

**Cause.** Only the command line tool checked.

**Fix.** The control leader surveys the survivors' shards. It waits up to 8 s for the logs to close, so that a program can still send the join just after `site.retire`,
and then answers `UNAVAILABLE`.

**Test.** `EarlyJoinScenarioTest`. `RetirementDecisionScenarioTest` had asserted that such a join succeeds.

**Cost.** A join takes a round trip more, or 1.5 s while a survivor's node is down.
