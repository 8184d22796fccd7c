# A retired site kept filling beside its replacement

**Found.** An independent tester (a model) paused a site, replaced it at another address and resumed it. It made void fills
without end. Separately, simulator seed 12,392 had shown an empty disk adopting a retired identity.

**Cause.** The retirement travelled only in heartbeats, which go to the name's newest connection: the replacement's. An empty disk
asked only its own site for the incarnation.

**Fix.** The hello between sites carries the sender's identity and the receiver's current incarnation (`PeerAdmission`). An older
incarnation is refused, and logs its own retirement. An empty disk waits up to 1 s for another site's hello, and adopts no older
incarnation. Release 0.5.0 rejects a longer hello, so ALPN selects it.

**Limits.** A returning site that runs 0.5.0 gets the short hello, and is not told.

**An empty disk in a cut-off site** still adopted the identity of retired disks after that second. We first held that unavoidable, because
waiting for another site would keep a cut-off site from replacing a disk. But the peers know the difference: those of a running site have heard from another site since
they started, and their hello says so. Peers that were started on retired disks during the cut have not. The empty disk now waits unless
it or a peer has. Peers that have run since before their retirement, without any contact, are simply a cut-off site, and the disk joins them and stops with them.

**Tests.** `ReplacedHostScenarioTest` and `DuplicateProcessTest`.

**Cost.** Transport version 4, and up to 1 s for an empty disk in a site that is cut off. If all of its peers have restarted during the cut, it waits for a link.
