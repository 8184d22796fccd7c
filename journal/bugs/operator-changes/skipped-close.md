# A site skipped a close for which it had not been closed

**Found by.** The simulator. No release has the fault.

**Symptom.** A site applied the events that followed a close without running it, and kept its orders.

**Cause.** [The rule for a missed resume](repeated-close-after-missed-resume.md) compares a close's time with the previous resume. A
renumbered close keeps its first time although it has outlasted that resume. A replacement compared with resumes from before it existed.

**Fix.** No site skips a renumbered close, and a replacement ignores the times of the resumes and enables that it starts with.

**Test.** `MissedChangeScenarioTest.renumberedCloseRunsAtASiteThatReceivesItWithItsResume` and `replacementRunsACloseThatTheSurvivorsSkipped`.

**Cost.** Nothing.
