# No alert named a node that waited at its start

An independent tester (a model) restarted a node with a wrong date, so that it waited for its certificate. `MulberryNodeDown` resolved, because
`/metrics` answered, and no other rule named the node.

**Cause.** All `mulberry_*` metrics were registered after the start, and none stated readiness.

**Fix.** The monitoring server exports `mulberry_ready` from its first request. `MulberryNodeNotReady` fires after 3 minutes, three times the default
limit of the warm-up, unless the node is drained, is catching up, or belongs to a site whose outage has an alert.

**Rejected.** A rule on the absence of another metric would cover the start only, and miss a stalled loop. Opening the port after the start would
hide the reason that `/health/ready` gives.

The same server logged two lines for each HEAD request for `/health/*`, because it passed a body length to the JDK. It now sends only the headers.

**Tests.** `MonitoringServerTest`, `docs/alerts-test.yml`.
