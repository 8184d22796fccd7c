# A FIX test's crash could discard the replace that it needed to run

`FixGatewayTest.aStoredReplaceThatDidRunIsNotRejected` timed out once on a busy host, because its replace never ran. It passed alone.

**Probable cause.** The test closed the gateway as soon as the replace was stored, and assumed that the client library had written it to the paused node's socket. That is inferred, not observed.

**Fix.** The gateway stops committing, the node resumes, and the gateway is closed only once the replace is live. The assertions are the same.
