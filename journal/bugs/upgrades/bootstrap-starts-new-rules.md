# One mistaken bootstrap started the new rules during an upgrade

**Found.** An independent tester (a model) bootstrapped a replaced disk at the only upgraded site. The site began the new rules,
and its fills were no longer confirmed.

**Cause.** Every bootstrap recorded the newest version as in force, and each node adopts any other's version.

**Fix.** A bootstrap records only that it happened. The newest version begins when all initial voters of the site's control group
say the same, and no node that answers within 1 s disagrees.

**Rejected.** Leaving it to the ordinary survey would run a new cluster under old rules, with their bugs, for as long as one
listed node is down.

**Test.** `MistakenBootstrapScenarioTest`.

**Cost.** A new cluster is ready one round trip later, or 1 s if a node is down.
