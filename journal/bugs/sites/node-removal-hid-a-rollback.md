# Removing a node let a rolled-back site fill again

**Replaced.** [Verified disks](../../decisions/verified-disks.md) removed this bug's cause, and the start counts with it. The rest describes release 0.6.0.

**Found by.** An independent tester (a model). No release has the fault.

**Symptom.** A site was restored from a backup that lacked one start, and `status` showed the rollback. After `node remove`, the site filled again:
traders held 990 of a posting of 900.

**Cause.** A removal [raises the start count](../nodes/former-members-form-second-group.md). On the restored disks, that replaced the missing start,
which was the only evidence of the rollback.

**Fix.** A removal raises the count only once the site's start is recorded. Before the check has passed, the start's own increase follows
the removal, and has the same effect. Between the two, the command is refused. Refusing throughout was rejected: a site that restarts during a cut could not replace a lost node.

**Test.** `RemovalAfterRollbackScenarioTest`.

**Cost.** `node remove` can be refused for the few round trips in which a start is recorded, or until the heal of a cut that begins then.
