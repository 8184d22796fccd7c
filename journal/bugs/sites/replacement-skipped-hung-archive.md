# A replacement site gave up archived history that the survivors had

An independent test of [starting from a snapshot](../../decisions/snapshot-first-recovery.md) found it.

**Cause.** The fetch reused the rule for a damaged block: after four archive requests per peer of its own site, it skips the range. Silence counted like a refusal.
With the survivors' archive volumes hung for 45 s, all three nodes skipped the archived events for good, and `status` no longer named a missing range. A site of
one replica has no peer, so it skipped them without asking.

**Fix.** A range from before the site's snapshot is skipped only once every archive that was asked has said that it lacks the events. Waiting for the refusal of
every other site instead would deadlock two replacements, because a site that lacks a range does not answer for it.

**Test.** `MissingHistoryScenarioTest.replacementWaitsForTheSurvivorsHungArchives` failed before the fix with one replica and with three.
