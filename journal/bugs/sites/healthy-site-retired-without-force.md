# A healthy site was retired without --force

**Found by** an independent tester (a model).

**How it showed.** While b was rolled back, `site retire c` was accepted. Site c stopped, b could not vote, and only a traded.

**Cause.** A site counted as healthy only if every report said so, and the rolled-back site's rows describe its own fault. Nothing checked that both
survivors could vote.

**Fix.** A site is healthy if, in every shard, any other site finds it so. That also covers a survivor that is cut off or has no valid clock. The nodes
refuse a retirement, even with `--force`, unless every shard of both survivors can log events.

The first fix trusted a leader that had not been answered yet, and so did not know of the rollback. Leader changes showed that, at the
other sites as well as at its own. Each leader must now be in direct contact with the other survivor, and keeps its last status until a new leader there answers.

**Tests.** `RetirementDecisionScenarioTest.rolledBackSiteIsNoSurvivor` and `SiteLinkReportTest`.

**Cost.** `--force` is also needed for a site that only one survivor finds healthy.
