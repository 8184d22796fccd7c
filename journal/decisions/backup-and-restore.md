# A backup is the history, and a restore replaces every site

## Problem

Release 0.6.0 survived the loss of one site, and had nothing for the loss of all three. Copies of data directories cannot serve: a site that starts on one
[sells its share again](verified-disks.md), and copies from three sites are of three different moments.

## What a backup holds

| Option | Verdict |
|---|---|
| Each site's snapshots and logs | Three inconsistent moments, and files on which somebody will start a node |
| An export | Has no raw events, so no running hashes, and a replacement site could not import from the restored venue |
| One site's live history | Causally complete, but its last events can be lost with that site, and the next increment would then not continue it |
| **The stable history and the control changes** | Chosen. It is equal at every site and append-only, so any site continues it |

- **A cut at a timestamp can divide a match**, and leave a fill-or-kill order partly filled. Dropping the partial match would drop confirmed fills of an order that merely
  went on waiting, so the backup reads on to the match's end. The sites import a match as a whole, so those fills are as stable as its first.
- **The last surviving site is the exception.** Its live history is all that is left, so [`--unstable`](../bugs/sites/backup-omits-last-sites-fills.md) copies it.
- **The control changes are fetched whole each time,** and [stored whole only if one was dropped](../bugs/sites/idle-backup-copied-all-changes.md). A site can hold a definition that is later lost with it, and whose id is assigned again. An increment would keep both.
  So the new copy [must include the previous one](../bugs/sites/backup-forgets-control-changes.md), unless a site has been retired since.
- **The events take a client query, not an operator command.** Commands pass through the control loop, which renews the control leases. Queries share the shard's budget for reads.
- **The files are archive segments,** whose blocks have checksums and running hashes. So the manifest needs no checksums of its own, and a node's archive can take the files as they are.

## What a restore does

Any site may have sold any quantity after the backup, and released any reserve. So nothing that is open can trade again.

| Option | Verdict |
|---|---|
| Retire and replace the sites in turn | Each step needs two live survivors, and reclaims the reserve, which here may have been sold |
| A new cluster that keeps the old history aside | Loses request ids, report streams and the fill ids that clients hold |
| **One `VENUE_RESTORED` event per shard, which every site imports** | Chosen. It is three closures with the reserve counted as share, so the reports, expiries and inherited amends of a [lost site](site-loss.md) need no new code |

- **The event belongs to the new incarnation.** It names the cut-offs, which exclude itself. Otherwise a client that had seen a lost fill at the event's index would take it for a survivor.
- **An `IMPORTED` event precedes it,** so that a later replacement site imports it after the other two logs. The importer needs no second kind of dependency.
- **The restore also closes the venue and cancels the postings.** A posting in doubt ends by itself, but only when the scan reaches it. Until then an amend that a client resends would add
  quantity that the lost venue may have added and sold.
- **Incarnations rise by 16,** past any replacement that the backup missed. The search for an event's incarnation now starts at the newest; from the oldest, a restored venue would pay 16 reads for each.
  The gateway's list of closed logs became an array for the same reason: each request would have scanned its 48 entries three times.
- **`restore` runs once, and the bootstraps only read.** Nodes that each derived the restore could be given different increments of a backup that was still being copied.
- **The snapshots have index 2.** A node that is bootstrapped without `--from` has entry 1, and would otherwise apply the later entries to an empty state.

## Limits

A restore replays the whole history, once for the command and once on each node. A snapshot in the backup would bound that, but a shard's state is specific to its site.
Two restores from separate copies of one backup choose the same incarnation; nothing is sold twice, but event ids repeat.

The commands' times are [below](#time-and-size). While the host's load average was about 160, the same `backup verify` took 59 s instead of 5.9, an increment of 1,465
events took 43 s, and `restore` of the small backup took 19 s.

## Checks

`BackupScenarioTest` scripts the cases, and `BackupCommandTest` loses three real sites. One simulator seed in six takes backups between its faults, at any site, half of those seeds with `--unstable`, and restores the
last on new machines, where `RestoreChecker` watches. The restored venue runs without faults, and without the other checkers, which demand every confirmed event.
The first two failures were the probe's own: it took a report of its previous order for the answer.

## Time and size

Three local sites of one node and 64 shards, filled by `mulberry bench --config` with 640 instruments. The commands shared four virtual CPUs with the nodes, on a
busy host, so these single runs are upper bounds, and the JVM's start dominates them. All times grow with the history, except that a backup reads only the new events.

| | 40,000 events | 340,000 events |
|---|---|---|
| Size | 1.7 MB | 5.6 MB |
| First `backup` | 6.3 s | 11.2 and 19.4 s |
| `backup verify` | 5.6 s | 5.9 s |
| `restore` | 6.1 s | 6.1 s |
| `node bootstrap --from` | 7.7 s | 6.9 s |

The serving node used 5.3 s of CPU during the 11.2 s backup, against 4.9 s when idle. The effect on latency at the peak load has not been measured.
