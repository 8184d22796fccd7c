# A halt left no event at a site that could not log events

**Found by** an independent tester (a model), as a lead. We reproduced it with a site whose clocks were 2 s fast.

**How it showed.** The halt took effect, but that site's log had a `TRADING_RESUMED` without a `TRADING_HALTED`. After a resume during the fault, it had fills inside a halt.

**Cause.** The engine logged the event only if it could append one at that moment. The same held while a restarted site awaited its rollback check, and at a replacement.

**Fix.** From rules version 5, the shard counts such changes (`UnloggedHalts`), and logs them as soon as it can, before any fill. They carry the time at which they are logged.

**Test.** `DelayedRestrictionScenarioTest`.

**Cost.** One more table in a snapshot.
