# A repeat runs again at a site that has applied an unlogged mass cancel

**Found by** an independent tester (a model). It is open.

**Symptom.** Site b had a backlog, and applied a mass cancel of a [without logging a copy](unlogged-mass-cancel.md). The account placed an order at b 2 s later.
A new session repeated the mass cancel at b without its age, which ended that order. After a logged copy, the repeat ends nothing.

**Cause.** `MassCancels.isRepeat` knows only logged and imported copies.

**Attempts.** None. `AwaitedMassCancels` has the acceptance timestamp of a scope's latest such mass cancel, from which the repeat's age could be computed.

**Test.** `UnloggedMassCancelTest.repeatWithoutAnAgeSparesALaterOrder`, expected to fail.
