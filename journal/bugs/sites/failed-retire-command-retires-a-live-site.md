# A retire command that failed still retired a live site

**Found by** an independent tester (a model).

**How it showed.** Site a was cut off while b and c confirmed each other's fills, and b was then lost. `site retire c --site a` exited
with 1. When c returned it stopped for good, its confirmed fills never reached a, b could not be retired, and `status` advised
starting c on new directories.

**Cause.** One site committed the order alone. The shards' guard, "a second site has answered", stayed true for a whole leadership
after that site had died.

**Fix.** `RetirementCoordinator` runs a two-phase commit of the survivors' control groups: proposal, consent, order. Shards see only the order.
Without the consent the command logs its failure, and the proposal is withdrawn. After the order, the command line tool waits instead of
exiting with 1. `status` offers `site retire` only if both other sites can vote. It and `site join` advise new directories only once every shard's log is closed.

**Options that were rejected.**
- Testing the link in each shard's guard only delays the order, which stays in force.
- A consent that expires is unsafe: the operator's site may have logged the order just before a cut, and return just as the other two retire it.
- A new kind of change cannot be used during an upgrade, and a lost site keeps the upgrade from ending. Proposal and consent are
  therefore settings, which release 0.5.0 stores and relays.

**Tests.** `RetirementDecisionScenarioTest`: `failedCommandDoesNotRetireTheSiteThatHoldsConfirmedFills`,
`statusAdvisesAReplacementOnlyOnceTheSurvivorsHoldTheRetiredLog` and `consentBindsASiteUntilItLearnsThatTheCommandFailed`. Random seeds send
such commands too (`RetirementFaults`).

Two seeds failed when that fault was new. It healed its cut after 30 s, while the nodes of a site that kept losing power were still repeating the command. The
library had reported `UNAVAILABLE` by then, which was untrue: an unanswered operator command now fails with `OUTCOME_UNKNOWN`
(`unansweredCommandHasAnUnknownOutcome`). The fault keeps its cut until every command is refused or its last copy has expired.

**Cost.** Availability. A retirement needs a leader with a valid clock for every shard at both survivors, their direct link, and this release at both.
At first, an operator's site that was lost just after the consent [could not be retired](site-lost-during-its-retire-command.md).
