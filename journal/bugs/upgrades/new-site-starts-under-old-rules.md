# A new site started under the previous release's rules

**Found.** One of 300 simulator seeds had a `MASS_CANCELLED` event, which only rules version 5 logs, although every node ran this
release.

**Cause.** A node assumes version 5 until its survey of the other nodes says more, and a shard without entries has no version of its own
to continue from. Its leader logged entries under the assumption. Scripts showed both cases:

- A replacement site waited for the version before it imported, so it filled nothing. But it accepted a mass cancel, deferred it under
  version 5, and later logged it as one of that version, with that version's bugs.
- A new cluster reported that it was not ready, but nothing kept a leader from logging entries or a client from connecting.

The window is one round trip, or a second or two if a survey is lost. The seed was not kept, so that it showed the first case is inferred:
the simulator connects no client to a new cluster before that is ready.

**Fix.** `EntryProposer` holds a shard's first entry until the node knows the version. A leader never logs a lower version than the
last entry's, so no later entry needs the check, and no restart or failover waits for a survey.

**Rejected.** Refusing logons until the version is known: the gateway's node may know it while the leader's does not. Refusing the requests
at the leader: cancels must not be refused.

**Wrong guess.** I expected that a new site with two of its three nodes would run version 5 until the third started. It elects no leader.

**Cost.** If an initial control voter fails between the first election and the first complete survey, and no other site has decided, the
new site waits for it.

**Left.** A node that was started on an empty directory without a bootstrap reports version 5, as an upgraded one does. If it answers the first
survey of a new cluster, that cluster runs version 5 until every node has answered the ordinary survey. A close or disable that is given to a
node before it knows the version gets a number instead of an id.

**Test.** `InitialRulesScenarioTest`.
