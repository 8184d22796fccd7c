# Hung disks and expired certificates fired no critical alert

**Found by.** An independent tester (a model), with Prometheus and `docs/alerts.yml`. A site could not trade, and only warnings fired.

**Cause.** In both outages every group keeps its leader and its routes, which is all that the critical rules looked at.

**Fix.** `MulberryDisksStalled` fires when at least half of a group's running replicas have a stalled disk. `MulberryCertificateExpiryImminent` fires from one day before the expiry.
Each replaces its warning, and yields to `MulberryShardWithoutLeader`.

**Test.** Three cases in `docs/alerts-test.yml`. They need `promtool`, which the Maven build does not run.

**Cost.** Nothing.
