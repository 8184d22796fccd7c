# Refusing a replaced node key

## Problem

Peers accepted any certificate of the cluster's authority that named a node of the cluster file. After `init` had given a node a new
key, for example for a new host, the old key still joined the cluster for up to three years.

## Options

| Option | Fails when |
|---|---|
| Require the certificate to name the node's current host | A leaked key is replaced on the same host |
| Remember the newest certificate of each peer | A node with an empty disk accepts the old one, and so do all nodes until the new one first connects |
| Distribute a list of the current keys | The list and the key cannot be installed at one moment, so one side is refused in between |
| List every replaced certificate | All certificates are renewed in the same run. The first node with the new list refuses all others |
| **List replaced keys, and renew with the same key** | The operator does not copy the file |

We chose the last. The file is plain text rather than an X.509 revocation list, which names certificates and not keys, and would
not end connections that are already open. Clients do not read it.
