# A mass cancel takes effect where it arrives

## Problem

[Rules versions 4 and 5](mass-cancel.md) ended what each site had accepted before it learnt of a mass cancel, except what was stamped over 1 s
after it. That exception needed the time of the first acceptance at every site and in every copy. So there were ages in requests, ages of
deferrals, ranges of clock setbacks, provisional cut-offs and held postings for a repeat without an age, and a second, unlogged kind of early
copy. They had grown to about 1,700 lines and over 20 fixed bugs. Eight expected failures in the engine's tests were left:

| Fault | Result now |
|---|---|
| [A cancel was reported under another mass cancel's id](../bugs/cancels/merged-mass-cancel-reports-wrong-id.md) | Gone within the [limits](#limits) |
| [An unlogged early copy was not relayed](../bugs/cancels/unlogged-mass-cancel-is-not-relayed.md), so a third site kept filling | Gone: every first copy is logged |
| A repeat without an age, a site without reference time, or a clock setback ended later postings (three tests). A setback could also spare earlier ones | None is wrongly spared. Ending the later ones is now the rule |
| Nine repeats within 1 s ended the next posting | Gone: a session takes one slot |
| [A new id between evicted ones was refused](../bugs/cancels/resent-mass-cancel-is-evicted.md) | Gone: it runs |
| [A held posting stayed suspended](../bugs/cancels/sweep-blocks-held-postings.md) | Gone: nothing is held |

## Options

Without clocks, no site can tell whether a posting on one side of a partition preceded a mass cancel on the other. The rule must end both
kinds or spare both. `models/mass_cancel.py` explores every order of deliveries and imports at three sites, and has each rejected rule as a
weakened variant.

| Rule | Result in the model |
|---|---|
| End only the causal past of the mass cancel | A posting fills at a site that has the mass cancel. Found after 20 states |
| End up to a timestamp | The same with one wrong clock, after 36 states |
| End on arrival, but check no later import | The same, after 20 states |
| End on arrival, and log no second copy | A posting that follows the mass cancel is ended, after 45 states: its site's log cannot show that it follows |
| End on arrival, with one id sequence per account in place of senders | The mass cancel of a process with lower ids is ignored, after 68 states |
| End on arrival, without senders | A session's late earlier mass cancel ends what follows its later one, after 68 states |
| **End on arrival, log each first copy, and let a sender's higher id supersede its lower ones** | Chosen. All four properties hold in 13 configurations, and in 10,000 random walks with five mass cancels |

The price is the one for which version 4 rejected this rule: the heal ends what the account placed at a partitioned site. That is reported,
and a dealer can post again. A fill after a mass cancel cannot be undone.

## What changed while I built it

**Overflow.** The first design kept one index per origin for the mass cancels that lose their slot: that of the first copy that this site saw.
An old test failed on it. Site a accepts 20 mass cancels without a sender and then a posting, and a partitioned site gets a repeat of the first.
At the heal that site kept only the index of its own repeat, which a had not imported, and ended a's posting. Version 4 had met the same fault.
There is now one overflow slot per set of sites that logged a copy, which costs 26 more longs per scope.

**Deferred copies.** The design sent ahead only logged copies. I first changed the scenario in which a connected site with a wrong clock defers
a mass cancel, so that it expected the later postings at other sites to end. That was within the rule, but worse than release 0.6.0: an hour
of a wrong clock would have cleared the dealer's book at the recovery. `DeferredMassCancelForwarder` now sends such copies to the other sites,
and the scenario passes unchanged. Their fills also stop within 200 ms there, where they used to continue for the whole outage.

**Cancel-on-disconnect stays on `ACCOUNT_WITHDRAWN`**, which ends only what its site knew and already read no clock. As a mass cancel it would
end, at the heal, the whole book of a dealer who had failed over, and the dealer cannot repeat a mass cancel that it never sent.

**A close or disable is not sent ahead.** Its copy could overtake its halt, and what the receiver accepted between the two would stay.

**Resends.** Both peers scan every 5 s, and the engine recognizes only applied copies. `UnappliedMassCancels` drops a copy that is proposed
and not yet applied, so a leader proposes each once. The receiver's own event acknowledges a copy, and a session has one slot per scope.

## Leaving version 5

A cluster runs version 5 until its last site is upgraded, and its shards then switch one by one. A partitioned site can switch hours later.

| Option | Result |
|---|---|
| Choose the rules by the local version | Two sites would give one event different meanings. Not built |
| Convert the old slots at the switch | An old slot has a time limit, so the switch would end postings that had been spared. Not built |
| **Each event, early copy and deferred copy keeps the rules under which it was made** | Chosen. The old structures drain by themselves |

One id can get events of both types. Each is then recorded in both structures, or the posting that follows one copy would be ended for the
other. Such a mass cancel ends at least what version 5 ends, and at most what version 6 ends. A client's copy of a mass cancel that a site has
applied without logging it stays under version 5, since a new event would end what followed the first arrival.

The model omits all this. `MassCancelUpgradeTest` scripts it, and `MassCancelPropertyTest` checks the model's properties on three engines. In
2,500 seeds each, it found nothing with clocks up to an hour off or with overflowing slots. It failed 5 seeds of the upgrade, all because my
check assumed that a copy supersedes its sender's lower ids. An event of version 5 has no sender, so a late lower id still runs, as it did then.

## Limits

- A mass cancel that has lost its slot can end postings that follow it, until the sites have imported each other's copies. Memory must be
  bounded, and the error is on the safe side. A scope first had eight slots, [which was too few](../bugs/cancels/heal-ends-book-after-nine-senders.md).
- After 32,768 other mass cancels in a shard, an id may be new or evicted. Version 5 refused it, and its targets stayed live. Now it runs,
  unless the client says that a site has accepted it.
