# A held posting resumed although a mass cancel for all instruments covered it

**Found by** a developer (a model), from the code, and shown with three engines.

**Symptom.** Site b accepted a repeat without an age for one instrument, and then a new mass cancel for all instruments. It imported an earlier posting from c, and [held](mass-cancel-repeat-without-age.md) it.
When the first copy of the repeat had arrived from a, b resumed the posting and filled it. Site c had not yet heard of the second mass cancel.

**Cause.** An imported posting was checked against the scope of all instruments only if its instrument's scope did not cover it. That was enough while every cut-off was final.

**Fix.** From rules version 5, both scopes raise their cut-offs.

**Test.** `HeldPostingTest.importedPostingDoesNotResumeIfAMassCancelOfTheOtherScopeCoversIt`. **Cost.** One lookup per covered posting that is imported.
