# A replaced host that reached only the other sites took its successor's place there

**Found by** an independent tester (a model).

**Symptom.** The old host of a1 could reach sites b and c, but not a2 and a3. It was never refused. `status` at b described it, and no halt there was confirmed by a1.

**Cause.** The [address check](replaced-host-returns.md) ran only within a site, and a later connection replaces an earlier one.

**Fix.** Every peer is checked. Another site's refusal ends a process only if that has met no node of its own site for 5 s, because that site may still have the old address in its cluster file.

**Cost.** One more handshake before a node admits a restarted node of another site. A node of 0.7.0 takes the probe for a connection, so during an upgrade its control link reconnects once.

**Test.** `DuplicateProcessTest.anotherSiteRefusesALaterProcessThatItsOwnSiteDoesNotHear`.
