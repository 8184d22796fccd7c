# A new leader's book showed a blocked dealer's postings

Simulator seed 41003738 at 3e6963fe found it: after a power loss of the site, a trader saw a price level 180 ms after the block of its dealer had been answered.

**Cause.** The answer to a change waits for every node, but only for those shards that the nodes lead. A new leader proposes the changes that its engine lacks before any
request, so no fill was wrong. A book query is no entry of the log, and read the engine one commit earlier. The book's `halted` flag could be outdated in the same way.

**Fix.** A leader's book queries wait until its engine has applied the reference data that its node had at the first of them. Comparing with the node's current version
instead would hold every book during each large load of instruments.

**Test.** `CounterpartyScenarioTest.newLeaderShowsNoPostingOfABlockThatWasAnsweredWhileTheShardHadNoLeader` failed before the fix.
