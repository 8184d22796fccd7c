# A close or disable has an id, and takes effect where it arrives

## Problem

An operator must be able to close the venue, or disable an account, on both sides of a partition. At the heal each site then has to decide
whether the other side's change is the one that it has run, or one that it missed. Release 0.6.0 guessed, from a number that each site chose
and from the two clocks. Several fixes had refined the guess since [the first](../bugs/operator-changes/repeated-close.md), and four
faults were left:

| Fault | How it was known |
|---|---|
| A close on both sides ended next-day orders that were stamped up to 1 s after it, or ran again in full after a missed resume | An expected failure in `MissedChangeScenarioTest` |
| A partitioned site with a wrong clock misdated its close, which then spared or ended too much | An expected failure in `UndatedChangeScenarioTest` |
| During an upgrade from 0.5.0 both closes ran | An expected failure in `RulesUpgradeScenarioTest` |
| With no partition, a close halted the venue again after a successful resume, and cancelled a later posting | Simulator seed 7,007,554 on 14abf2c |

In that seed site c closed, site b resumed without having seen it, and site a resumed after it had. Site c got b's resume first, concluded that
its close had outlasted a resume, and gave it again under a new number. That copy was concurrent with a's resume, and so won.
`ConcurrentResumeScenarioTest` scripts these steps. On 0.6.0 it fails with the seed's message, "ends a request that follows every close and disable".

## Options

| Option | Result |
|---|---|
| Refine the numbers and times | [Two runs with equal data need different outcomes](../bugs/operator-changes/close-without-reference-time.md), so no rule is right in both |
| Reuse the id of the close that is in force, so that operators need pass none | A site that missed a resume takes the next close for the old one, and spares a day's orders. In a three-site model, ids that sites choose by counting let a covered posting fill |
| Use the command's `commandId` | It is the id of a change, which must be unique in the cluster |
| **The operator names the change** | Chosen. Only the operator knows whether two commands are one |

The price is that two commands without `--id` both run, and that a site which missed a change loses all that it accepted until the heal. Both err
towards cancelling. A command that cannot reach a site prints the command to run there, so the right thing needs no planning.

## Mechanism

`ReferenceState` makes one `OperatorWatermark` per `withdrawalId`. Each shard runs it through `OperatorWithdrawals`: a close logs `VENUE_CLOSED` and
expires the waiting orders, and a change that cancels postings is a mass cancel without a sender. Halts merge as before, and nothing is renumbered.

- **It is not sent ahead like a client's mass cancel.** An early copy would be the first arrival, while the halt was still on its way. The site would
  accept postings in between, and the close would spare them. `RestrictionBarrier` already keeps imported events behind their control change.
- **A shard never forgets an operator's id.** With only a scope's eight slots, a replacement site would find the ninth-last close unknown, and run it on an
  open venue. The set grows by one row per command, as the change log does.
- **A site refuses an id that has ended there.** The change would halt the venue and end nothing, and a daily script with a constant id would look successful.
- **The id's text is stored too,** so that `mulberry changes` shows it to an operator who has lost the output.
- **The library draws the default id,** not the site, so that the operator has it even if the outcome is unknown.
- **A disabled account still loses all that it has.** If one side has not enabled it by the heal, the disable wins, and the other side's newer orders end although
  it has run that id. Sparing them would let a disabled account trade.

**What failed.** The first version logged a close's `MASS_CANCEL_APPLIED` with the engine's marker for all accounts, 2,147,483,647. The feed indexes an array by
each event's account, and crashed the node at the next logon. The event now has no account, like `VENUE_CLOSED`, so no reader needs a special case. I had also planned
to append the id to `OperatorWatermarkCommand`. Half of that command's fields would then have been unused under either rules, so the id has its own command.

**The limit of eight.** A site that misses nine closes that cancel postings logs nine copies at the heal, and the oldest loses its slot. Until the other sites have imported
that copy they count as lacking it, so their current postings end. That limit went when [a shard got 32,768 slots](../bugs/cancels/heal-ends-book-after-nine-senders.md).

## Upgrade

A site writes ids from rules version 6, which starts once every node has the release. Until then it writes numbers, since a site of 0.6.0 reads nothing else.
A change with an id proves that version, so a site that has not finished its own survey adopts the version before its shards see the change.
`ReferenceStateTest` replays 232 changes that release 0.6.0 wrote, and compares the state after each with that release's. A one-time run of the same comparison
over 20 random three-site histories found no difference in either direction: 8,351 changes of 0.6.0 read by this release, and 8,005 numbered ones of this release read by 0.6.0.

Renumbering is deleted under version 5 too. The cut-off of each close already ends all that preceded it, so renumbering only added the orders that were
accepted after both closes, in a venue that is halted again anyway.

If a partition begins between two sites' surveys, which are 1 s apart, one side writes an id and the other a number, and both run. Writing both fields does
not help: the numbered side would also need a `MASS_CANCEL_APPLIED` event, which it may not log while a peer could be of 0.6.0.
`ChangeUpgradeScenarioTest` shows that this errs towards cancelling.

**The upgrade checkpoint.** A group takes a snapshot only when it holds half of the log, so a quiet shard would replay entries of old rules at every start, and
no release could drop them. `UpgradeCheckpoint` makes one checkpoint due once a replica runs version 6 and holds no posting under the old rules. It is due, not
requested as for a state transfer, so 64 shards are spaced 200 ms apart. The control group takes none: its snapshot is the list of its changes.
