# A change on both sides of a cut ran again if its end came in a later batch

**Found by.** An independent tester (a model).

**Symptom.** An account was disabled and enabled on both sides of a cut, and site a loaded 60,000 instruments in between. At the heal, site c
cancelled the account's new posting. A close did the same after a [missed resume](repeated-close-after-missed-resume.md).

**Cause.** A batch of changes holds 768 KiB. Site c's leader announced its head after the first batch, at which the change was in force.

**Fix.** A leader that has imported a restriction announces nothing until it has the rest of that site's log, for at most 1 s.

**Test.** `MissedChangeScenarioTest.changeOnBothSidesRunsOnceIfItsEndIsInALaterBatch`.

**Cost.** A halt in such a backlog takes effect up to 1 s later. If the rest takes longer, as when the link fails again, the change runs: the
site cannot tell it from one that is still in force.
