# A blocked import froze placement's load estimates

**Found by** an independent tester (a model), in the code. We reproduced it with a leader whose imports were paused, as at a nearly full disk.

**Cause.** Placement samples no load while any node reports a catch-up. A leader reported one whenever it had a backlog and queued events, whether or not it imported them.

**Fix.** It reports a catch-up only while a backlog advances.

**Test.** `BlockedImportTest`. **Cost.** Nothing.
