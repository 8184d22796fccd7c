# A node that was behind denied that an account exists

**Found.** A simulator seed failed with "there is no account 'trader-4'" just after most of a site had rebooted.

**Cause.** The account `operator` can log on before its node has loaded the reference data, and each reader had to remember that. The query of the access log did not.
Neither did `accounts list` and the lists of counterparties and quote protections, which answered with no rows. All readers also trusted a node that had lost its control
leader long ago, and so denied every account, firm, instrument and secret that had been created since.

**Wrong guess.** The report queries have the same message, so we first suspected that incomplete data counted as loaded. A distinct message in the same seed showed the access log, on a node with no data.

**Fix.** `NodeContext.isReferenceDataCurrent` decides whether a name may be denied: the data is loaded, and the [control lease](../../decisions/control-lease.md) has not expired.
Otherwise the answer is `UNAVAILABLE`, which clients retry. Known names still work, so cancels do. A wrong secret gets the same answer as an unknown name, so that it reveals no account.
Commands that list reference data get it from `ControlLoop.getLoadedData`.

**What remains.** Within its lease, or at a site that is cut off, a node can lack a change. The command that made the change lists that node or site as pending.

**Tests.** `StaleReferenceDataTest`, `ControlLeaseScenarioTest.shardLeaderDeniesNoNameWhileItsLeaseIsExpired` and `AccountLoadScenarioTest`.

**Cost.** While a site has no control leader, a mistyped name or secret fails by timeout instead of at once.
