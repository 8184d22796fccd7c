# A default Debian hosts file kept a site from starting

An independent tester (a model) gave each node a hosts file that maps its own name to 127.0.1.1. No node reached another, no log named the address,
and `doctor` advised opening the peer port.

**Cause.** `bind_host` defaults to `host`, and the node bound its own resolution of that name, which is not its peers'.

**Fix.** `BindAddresses` selects all interfaces if the name resolves to 127.0.1.1, or to any loopback address while the cluster has a remote host.
IP literals and `localhost` are bound as written. The node logs the address, and `doctor` names the mapping.

**Rejected.** A default of 0.0.0.0 would expose every loopback cluster, and break nodes that share a port on different addresses. Exiting with 78
would fail on an unmodified installation, and stop clusters on one machine that work. `metrics_host` is never widened, because that port has
no authentication; `doctor` warns instead.

**Test.** `BindAddressesTest`.
