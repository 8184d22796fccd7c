# A node with an expired certificate stayed ready

**Found.** An independent tester (a model) let a certificate expire in a running node. It refused every client, while readiness
and `status` showed no problem.

**Cause.** The validity was checked only at the start.

**Fix.** The node is not ready once the certificate that it loaded has expired, and `status` reports the expiry 30 days ahead.
From the same tester's leads: `init` renews a certificate that is not yet valid, and a cluster file is reloaded when it becomes
readable.

**A drain ignored it.** The expired node keeps its connections, so it counted as up to date. `node drain` called a second node safe to
stop, which after its restart could not connect, and the site took no orders. A drain now refuses if a majority needs such a node.

**`status` advised starting it.** A restarted peer cannot ask the expired node for its problems, and said only that it does not answer.
A node now reports each peer whose certificate its handshake found expired (`ExpiredPeerTest`).

**Tests.** `ServerProcessTest`, `PlacementTest` and `DeploymentFilesTest`. `CertificateExpiryTest` covers only the dates and the text, and would
pass without the check of readiness.

**Cost.** Nothing.
