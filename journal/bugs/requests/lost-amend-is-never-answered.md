# An amend that was lost with its site was never answered

**Found by** two independent testers (models), through the Java library and through FIX.

**How it showed.** A cut-off site answered an amend with `AMEND_PENDING`, and was retired and replaced. The session worked again, but the amend's outcome was incomplete 45 s later.

**Cause.** The session remembered only orders after their first report, so only they were compared with a cut-off.

**Fix.** It remembers pending amends too, and rejects with `HISTORY_LOST` those whose first report is void. The simulator's `SessionChecker` no longer excuses an unanswered amend of a lost site.

**Test.** `ReplacementStartScenarioTest.sessionEndsAPendingAmendThatNoSurvivorKnows`.

**Cost.** Nothing.
