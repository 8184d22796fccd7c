# A disable that ended during a cut cancelled nothing

**Found by.** An independent tester (a model).

**Symptom.** After a disable and an enable, the account's orders at a cut-off site stayed live and filled.

**Cause.** A shard applied only the difference between two sets of disabled accounts.

**Fix.** The reference data keeps the version of each account's last disable, and a shard that is older applies the disable and then the enable.
That alone would cancel twice if the operator gives both commands on both sides, so disables are numbered like [closes](repeated-close.md).
Disables now also precede a resume of the same version, which could have filled the account's orders first.

**Test.** `OperatorChangeScenarioTest`, `OperatorChangeChecker`.

**Cost.** One field in the control schema. It applies from rules version 5.
