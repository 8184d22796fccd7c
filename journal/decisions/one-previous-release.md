# Serve one previous release, and keep every release's data

## Problem

Release 0.6.0 could run beside sites of 0.2.0 to 0.5.0. That took a second hello, optional tails on three messages, gates on four operator
commands, a delay of retirement votes, and a refusal in `site retire`. It still left two wrong outcomes open: survivors under rules version 4 could
sell a forwarded increase twice, and a close on both sides of a partition could run twice. Rules version 6 would have had to work beside all of that.

## Options

| Option | Cost | Result |
|---|---|---|
| Keep every peer | Three older rules versions live between sites, and both bugs stay | Rejected |
| Equal releases only, with the 0.6.0 engine as a frozen jar for replay | About 1,900 lines fewer, by an estimate. All three sites stop for an upgrade, and a binary enters the source tree | Rejected |
| Peers of 0.6.0 only; older rules only replay | A cluster on an older release upgrades twice, or stops once | Chosen |

Old rules cannot be deleted. A quiet shard has no snapshot, and replays from its first entry, and a replacement site imports every event ever logged.
So whole classes of them moved to `engine.legacy`, and `LegacyAccessTest` lists their callers. About twenty constants for versions 2 to 4 remain in
live classes, where each guards a line or two of a loop that both versions share. Moving those would have meant copying the loops.

The package depends on the ledger and the ledger's dispatchers on it, so `PackageCycleTest` ignores the edges into it. An interface for each
of the callers would have removed the cycle, and added types that have one implementation and no other use.

## What follows from the choice

- New entries have version 5 at least, even on data of 0.1.0, because every possible peer imports it. All gates for versions 3 and 4 in the node were then dead.
- The hello has two versions. Within a site it rose to 5, since Raft's recovery answers and the snapshots changed. Between sites it stays 4.
- The directory version rose to 3. Without that, 0.6.0 would start on upgraded data and meet snapshot parts that it does not know.

## Wrong guesses

- **Refuse old clients too.** The plan was to refuse a logon below schema version 4. But the Python example of 0.6.0 sends version 0, and that
  release's manual allows it. The header's version names a message layout, not a release. Older layouts keep their defaults.
- **The negotiation needs no change.** A bootstrapped site asked the others whether the cluster was new, and a node said yes if it had *its own*
  newest rules in force. Every 0.6.0 node does. A site that was bootstrapped by mistake during an upgrade would have begun version 6, whose events the
  others cannot import. This was found by reading. The question now has a new name, which 0.6.0 refuses, and returns a version.
- **The seeded logs reach everything if they have every command.** Line coverage of the 0.6.0 engine showed that 200 seeds held postings and never
  released one. That needs a first copy at a partitioned site, a posting over 1 s later, a repeat without an age, and no other mass cancel of the account
  before the heal. The generator now scripts that, and covers every line of `HeldPostings`, `MergedMassCancels`, `UnloggedMassCancels`,
  `OperatorWatermarks` and `Replacements`. It does not reach the eviction of mass cancel ids, or of rows in `AwaitedMassCancels`.
- **The upgrade audit covers the switch.** On four cores, three restarts with their attestations took 180 s, and the load of 150 s had ended before
  version 6 began. The audit now fails in that case.

## Checks

Every seventh simulator seed now starts under version 5, and changes among the faults. The first run failed about one such seed in four, all on the
rules for colliding ids and expiry times, which version 5 does not have. With those rules limited to events of version 6, 799 such seeds passed.

The upgrade audit, with the real 0.6.0 binary, found no fault in the product. It found three in the audit:

| Finding | Cause | Change |
|---|---|---|
| 21 FIX reports arrived twice | The audit's own invalid Logons make the gateway send copies with PossResend, which a client must discard | Its client discards exact copies |
| 12 DAY orders expired without a close at their site | Two partitioned sites gave their closes one number. Version 5 takes the other's for a repeat, which ends older orders and logs no `VENUE_CLOSED` | Accepted only where another site logged a number that this one had already used |
| 2 orders filled twice | The first fills were void with their retired site, and the recorder sent the orders again to the replacement | A run whose events are all void is checked by itself |

Most FIX orders of these runs were rejected, probably because the gateway shared four cores with nine nodes and took up to 20 s for each restart. They say little about FIX during an upgrade.
