# A reduction that became final made a stale amend run

**Found by** an independent tester (a model). An amend that a cut had delayed overwrote a later price.

**Cause.** The final event of a reduction recorded its id again, over that of a later reprice whose id was not close to it.

**Fix.** From rules version 5, only the start of a reduction records its id.

**Test.** `AmendTest`.

**Cost.** Nothing.
