# A node with an expired certificate stayed ready

**Found.** An independent tester (a model) let a certificate expire in a running node. It refused every client, while readiness
and `status` showed no problem.

**Cause.** The validity was checked only at the start.

**Fix.** The node is not ready once the certificate that it loaded has expired, and `status` reports the expiry 30 days ahead.
From the same tester's leads: `init` renews a certificate that is not yet valid, and a cluster file is reloaded when it becomes
readable.

**Tests.** `CertificateExpiryTest` and `DeploymentFilesTest`.

**Cost.** Nothing.
