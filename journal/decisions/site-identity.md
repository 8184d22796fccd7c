# Site identity

**Problem.** The simulator restored a lost site's disk into its replacement. Raft terms and indexes start again in a replacement, so the old log won an election and replaced committed events. Late in-site messages of the lost machines did the same. Both were first removed from the fault model, which hid a real operator mistake. A third failure had the same root: a replacement learned its incarnation from the survivors' heartbeats, so one that started too early passed for its predecessor and was retired with it. Nothing on a disk said which creation of the site it belonged to.

**Options.**

| Option | Why not |
|---|---|
| Use the control group's installation id in every Raft message | It exists only after the first election, which is when the old log wins. It also costs bytes on the order path, and leaves feed and control messages unprotected |
| Keep learning the incarnation, with more conditions | Two earlier bugs were such conditions. "The newest admitted incarnation" is ambiguous whenever its holder has logged nothing |
| Start a replacement's terms above its predecessor's | The old replica would follow, with an applied state that is no prefix of the leader's log |
| **Record the identity on disk at bootstrap, and check it in the peer handshake** | Chosen. It costs nothing per message, and covers every kind of message. The operator must copy one number |

The incarnation alone misses a cluster that is erased and created again with the same certificates, so the site's first node adds a random id.

A node that meets a newer incarnation does not exit. That was the first plan, but one node bootstrapped with a mistyped number would then stop a healthy site. An empty node first adopted the identity of the first peer that connected; with two retired disks in place, emptying them in turn would have copied the retired identity back and forth. It now hears all peers, or waits 1 s, and takes the newest.

Sites of release 0.1.0 keep the identity (0, 0). At first they kept the old hello too, to allow a rolling upgrade, but old followers cannot apply a new leader's entries. The old hello now serves only between sites. A replacement that 0.1.0 created shares that identity with its predecessor, whose disks that release required to be erased.

**Fault model.** Late messages reach the replacement again. One site loss in six starts the replacement before the retirement, and half of the replacements run a random subset of their nodes on retired disks for a while. `SiteIdentityScenarioTest` has the scripted cases.

**A damaged record** used to stop the node. Taking the identity from the peers and keeping the data would be the quickest repair, but then a retired disk with one flipped bit joins the replacement, which is the failure that the record prevents. A second copy of the record would still need a rule for losing both. So the node moves its data to `quarantine/unidentified/` and starts as an empty one. That counts as one lost disk in the restart rule, like a damaged log.
