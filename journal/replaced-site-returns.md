# A retired site kept filling beside its replacement

**Found.** An independent tester (a model) paused a site, replaced it at another address and resumed it. It made void fills
without end. Separately, simulator seed 12,392 had shown an empty disk adopting a retired identity.

**Cause.** The retirement travelled only in heartbeats, which go to the name's newest connection: the replacement's. An empty disk
asked only its own site for the incarnation.

**Fix.** The hello between sites carries the sender's identity and the receiver's current incarnation (`PeerAdmission`). An older
incarnation is refused, and logs its own retirement. An empty disk waits up to 1 s for another site's hello, and adopts no older
incarnation. Release 0.5.0 rejects a longer hello, so ALPN selects it.

**Limits.** A returning site that runs 0.5.0 gets the short hello, and is not told. An empty disk that hears only retired disks
and no other site still adopts their identity, because it cannot tell them from a current site that is cut off. It is refused and
named once a link returns.

**Tests.** `ReplacedHostScenarioTest` and `DuplicateProcessTest`.

**Cost.** Transport version 4, and up to 1 s for an empty disk in a site that is cut off.
