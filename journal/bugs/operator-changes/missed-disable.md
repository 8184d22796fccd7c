# A disable that ended during a cut cancelled nothing

**Found by.** An independent tester (a model).

**Symptom.** After a disable and an enable, the account's orders at a cut-off site stayed live and filled.

**Cause.** A shard applied only the difference between two sets of disabled accounts.

**Fix.** The reference data keeps the version of each account's last disable, and a shard that is older applies the disable and then the enable.
That alone would cancel twice if the operator gives both commands on both sides, so disables are numbered like [closes](repeated-close.md).
Disables now also precede a resume of the same version, which could have filled the account's orders first.

**Test.** `OperatorChangeScenarioTest`, `OperatorChangeChecker`.

**Cost.** One field in the control schema.

The fix first waited for rules version 5, so an upgraded site still filled such orders during an upgrade (`RulesUpgradeScenarioTest`). It now
applies under any rules. A site of release 0.5.0 does not say which changes its events follow, so a missed disable may also cancel that
site's later postings. That is preferred to a fill for a disabled account.
