# A restarted group leads only from a majority of verified disks

## The problem

Release 0.6.0 let a group lead once all of its voters had answered each other, unless it found evidence of a rollback. Independent testers
(models) showed four restores on real processes that left no such evidence:

| Case | Result on 0.6.0 |
|---|---|
| A site is copied during a cut, fills, and starts on the copy | 990 of 900 are sold, and `status` says "No problems" |
| The same, with a FIX client | A lost fill is confirmed, because its event id is used again |
| All former members start on disks from before their removal | 1,800 of 900 are sold |
| A shard's replicas are restored while a voter of the control group keeps running | 1,200 of 900 are sold |

Five mechanisms had been added, each for one such case: [start counts and an idle marker](../bugs/sites/undetected-site-rollback.md), a
[raised count at each removal, a filter of removed nodes' heartbeats and a wait for non-voters](../bugs/nodes/former-members-form-second-group.md).
They caused bugs of their own: [a running node hid a rollback](../bugs/sites/partial-restore-hid-a-rollback.md), and
[current disks that returned in turn stayed rolled back](../bugs/sites/rolling-restore-stays-rolled-back.md). The cause of all of them is that the
group acted on the absence of evidence. After a restore of volume snapshots, every disk and message equals that after a power loss.

## Options

| Option | Result |
|---|---|
| More evidence at the other sites | Cannot cover a cut, or a cluster of one site |
| Trade at once, but hold back the share on disk | Still oversells: resting orders fill again, and quota that was sent to the site is spent twice. A safe variant ends every order and starts a new incarnation, which is a retirement |
| An operator after every restart of a whole site | Safe, but a crash loop or a routine stop needs a person |
| **Proof in the host's memory, and an operator without it** | Killed processes and a rebooted minority need nobody. A power loss of a majority costs one command |

A power loss must cost either a command or the share, so the last option is the cheapest safe one. `models/verified_disks.pml` passes for three
replicas (44,280 states) and five (353,808). It rejects seven weaker rules: 0.6.0's, trusting one running voter, trusting one verified disk, and
a record without its flags, its lineage or its batch number, or one that is stored after the acknowledgement.

## The design

[The manual](../../docs/internals/replication.md#verified-disks) has the rule. These choices are not obvious from it:

- **The name of a record has the node, the cluster and the boot, but no port or path.** With those, an edit of the cluster file and its reversal
  would leave an outdated record that matches an old copy. A clone with the same certificates therefore takes the record over, which costs an
  attestation and is safe.
- **A record that another process holds is replaced, not refused.** The replacement of a frozen host may run on the same machine.
- **`node bootstrap` runs before systemd has created `/run/mulberry`.** Its record is moved from `/dev/shm`, as after any change of the directory. A marker in the data directory would be
  simpler, but a machine image with that marker would count as verified for ever.
- **Four voters need three verified disks**, although two intersect every quorum of four. The other two can have committed the next
  configuration, of three voters, alone.
- **`status` reports the wait as a line of text from the node**, and as `ELECTION` in its replica rows. A site on 0.6.0 cannot decode a new wait
  reason, and for the existing one it would advise retiring the site in the middle of its upgrade.
- **A local cluster keeps its records in its own directory**, outside the nodes' data directories, so tests leave nothing in `/dev/shm`. It attests
  a node that has no record, unless it restored that node's disk itself.
- `RollbackCheck` stays, because it exposes a false attestation whenever a lost event reached another site.

## What failed

- **The prototype did not store the batch number at a start.** Replay can find a batch that the killed process had written but not recorded, and the
  next process acknowledges it without writing another. A copy from before that batch would have passed. It also began a new lineage before the loss
  of an old copy was durable, so a crash in between made that copy merely unverified, and `site attest` would have accepted it.
- **Voters with empty logs stayed silent.** Such a replica starts its survey when an election contacts it, and now no election came. `status` did not
  list it, and `--accept-data-loss` had to be given twice. A survey that waits for an operator now says so in its requests.
- **The wait for non-voters had hidden a race.** Without it, a restarted control leader announced its head before it had heard any other site. That
  renewed the shards' leases, and they resumed before importing a halt from another site. A leader now awaits those heads in its first 500 ms.
- **The first restore fault of the simulator was wrong.** It restored a copy that was 8 ms old and lacked nothing. The nodes rightly ran on it, and
  the "current" disks that returned were then the old ones. The fault now requires a missing batch.
- **The first checker raised a false alarm** in one of 1,000 seeds: it did not count a replaced host's process, which still answers, while its successor was down.

An independent tester then found [four more ways for an old disk to lead](../bugs/nodes/old-disks-counted-as-verified.md).

## Cost

One release store to a mapped page for each batch, on the log writer, next to a sync. It was not timed. A start of a whole site no longer waits for
the other sites' control leaders, and idle sites log nothing. A site needs one `site attest` after most of its hosts have rebooted together, and after its
upgrade from 0.6.0.

## Tests

`StartRuleScenarioTest`, `SiteRollbackScenarioTest`, `RollbackBesideRunningNodeScenarioTest`, `FormerMemberScenarioTest`, `ContinuityRecordTest`,
`RuntimeDirectoryTest` and `SiteCommandTest`. In random seeds, `RestoreFaults` reboots and restores majorities, and `VerifiedMajorityChecker` derives from the faults alone which
disks may count. Three planted bugs weaken the rule.
