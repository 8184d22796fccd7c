# Clients sent their secret to a node whose key was revoked

**Found.** The manual listed it as a limit, and an independent tester (a model) showed it.

**Cause.** Only nodes read `revoked-keys`.

**Fix.** The client library reads `revoked-keys` beside `ca.pem` after each handshake, before the logon. A listed key fails like a
node that is down, so the session moves on. A running node that finds its own key listed exits with 78.

**Rejected at first.** Sending the list with the logon answer protects no first connection. It does protect every later one, so
[nodes now send it](../../decisions/signed-revocations.md).

**Test.** `RevokedKeyTest`.

**Cost.** One small file read per connection.
