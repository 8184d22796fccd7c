# A backup at a lagging site dropped control changes that the backup already had

Found by a model that tested the feature before its release. An operator disables an account at site a during a partition and takes a backup. The next
`backup --partial` runs at the cut-off site c, and succeeds. A restore reads only the last increment's changes, so the account trades again. A rotated secret, a limit or a schedule is lost in the same way.

**Cause.** The command demanded that the site has the backup's events, but not its changes.

**Fix.** It refuses a site that lacks one. A change can be lost with the only site that had it, so a site that knows of a further retirement is exempt.

**Test.** `RestoredStateScenarioTest`.
