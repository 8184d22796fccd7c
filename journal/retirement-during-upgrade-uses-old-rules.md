# Retiring the last 0.5.0 site still sold an increase twice

**Found by.** An independent tester (a model).

**Symptom.** Sites a and b were upgraded, and c was lost before its upgrade. After its retirement, traders held fills of 1,910 against a
total of 1,000 in five of six runs. Suspended postings filled again too.

**Cause.** The retire order both allowed rules version 5 and closed the site's logs. The closure took a round trip, but the survey of
versions up to 1 s, so the closure ran under version 4.

**Fix.** Only upgraded sites give or consent to this release's retire orders, so such an order itself starts version 5, and a shard votes
only under it. Waiting for the survey was rejected: one survivor's node that is down would block it, and so the retirement.

**Test.** `RulesUpgradeScenarioTest.upgradedSurvivorsRetireASiteUnderTheNewRules`.

**Cost.** Nothing. A retirement by a survivor that runs 0.5.0 keeps that release's bugs.
