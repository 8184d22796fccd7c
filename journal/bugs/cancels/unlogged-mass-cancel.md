# A mass cancel that was sent ahead and not logged ended a later posting

**Found by** an independent tester (a model), from the code.

**Symptom.** Cut-off site c accepts a mass cancel. The dealer later posts at b, and a new session repeats the mass cancel at a without its age. Site b has a backlog and gets
the repeat ahead of it. If b logs a copy, it [holds](mass-cancel-repeat-without-age.md) the posting and resumes it at the heal. Otherwise it cancelled the posting.

**Cause.** An unlogged copy raised the final cut-offs.

**Fix.** `UnloggedMassCancels` gives a scope's latest unlogged copy provisional cut-offs. They are dropped once the site has applied a copy, and become final if a site's log is closed first.

**The loss of the first site** was the lead's other half, and is no bug. The receiver cancels every posting that it has stopped, so none trades again and no quota is stranded. The mass cancel's event was
never confirmed, and the client library repeats it at another site.

**Tests.** `EarlyCopyLimitTest` and `MassCancelBurstTest.unloggedCopiesEndExactlyThePostingsThatTheyCover`. **Cost.** Six columns per scope.
