# How a client learns that a node's key is revoked

**Problem.** A client [read revocations only from a file](../bugs/clients/revoked-key-receives-secrets.md). The venue's operator cannot put that file on every
customer's host, and a client without it sent its secret to the holder of a leaked key at each reconnection, for up to three years.

## Options

All were judged by reading.

| Option | Verdict |
|---|---|
| Nodes send their list | The holder of a leaked key could then revoke every other key, and keep the client for itself |
| **Nodes send revocations that the authority has signed** | Chosen |
| Log on with a proof that is bound to the connection, instead of the secret | Nodes store only a SHA-256 hash. Whoever has the key usually has those hashes, and with them SCRAM's proof reveals the secret. A signature would need a new secret for every account. A client must also still log on to 0.6.0, which the holder can claim to be |
| Ask a second node before the first logon | Whoever can answer at one node's address can usually block the others. The client must then either continue, or refuse to cancel while only one node is up |
| Certificates that last a day | The authority's key would have to be online, and its outage would stop the venue |
| The client writes what it learns into the file | On a node's host that file also stops the node, so a command could end one in the middle of a rollout |

## Decision

`mulberry init` signs each line of `revoked-keys`. A node sends the signed lines after each logon, and to all its sessions when the file gains one. The library verifies
each with `ca.pem`, and refuses that key on all later connections of the `MulberryClient`. A venue without a revoked key sends nothing.

**What remains.** A process that has no file and has not yet reached a valid node knows only what it knew before the revocation, so it cannot tell the holder from the node.

**Tests.** `RevokedKeyTest`, `KeyRevocationTest`, `ClusterFileWatcherTest` and `DeploymentFilesTest`.
