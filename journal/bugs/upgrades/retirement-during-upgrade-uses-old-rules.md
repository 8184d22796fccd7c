# Retiring the last 0.5.0 site still sold an increase twice

**Found by.** An independent tester (a model).

**Symptom.** Sites a and b were upgraded, and c was lost before its upgrade. After its retirement, traders held fills of 1,910 against a
total of 1,000 in five of six runs. Suspended postings filled again too.

**Cause.** The retire order both allowed rules version 5 and closed the site's logs. The closure took a round trip, but the survey of
versions up to 1 s, so the closure ran under version 4.

**Fix.** Only upgraded sites give or consent to this release's retire orders, so such an order itself starts version 5, and a shard votes
only under it. Waiting for the survey was rejected: one survivor's node that is down would block it, and so the retirement.

**Test.** `RulesUpgradeScenarioTest.upgradedSurvivorsRetireASiteUnderTheNewRules`.

**Cost.** Nothing.

## A survivor still runs 0.5.0

The same tester saw 842 accepted of a posting of 664 after a retirement that a site on 0.5.0 had ordered. We had only warned of that, on the guess that
an upgraded site cannot stop such an order. But no log closes without both survivors' votes.

**Fix.** The command line refuses while a survivor runs an older release. If an older program gives the order anyway, the upgraded survivor
votes only under version 5 (`RetirementGate`), and `status` says to upgrade. Ignoring the order is not enough, because the engine also votes when it
imports the other survivor's vote, so that import waits too. A site can be upgraded while another is lost: it takes only cancels until the retirement.

**Tests.** `MixedReleaseRetirementScenarioTest` and `SiteLinkReportTest`.

**Cost.** A site that is lost during an upgrade is retired only after both survivors' upgrade. After an older program's order, the older survivor's
fills stay unconfirmed until then, and every listed node of both survivors must have started.

**What remains.** If both survivors and the command line run 0.5.0, no code of this release takes part. `Rules4RetirementTest` shows the oversell, and is expected to fail.

## A void order started version 5

Found by reading the first fix. The ordering site started version 5 with its provisional order, and left the target out of its survey. The other survivor
adopted that version. If the order then became void, a target on 0.5.0 could not import their new events. Both now wait until the order is decided.

**Test.** `MixedReleaseRetirementScenarioTest.voidOrderStartsNoRulesThatItsTargetCannotApply`. It also shows that `status` kept listing the `retirement.*` settings of
the void order. Only their own site may clear them, which its replacement does, so `status` now omits those of a retired site.

**Cost.** Nothing.
