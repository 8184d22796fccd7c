# The audit reported a fill after its suspension timeout

**The checker was wrong, and is replaced.** Two runs of the audit with `--features fix --seed 1`, on a host with about twice as many runnable threads as CPUs, each violated `FILL_WITHIN_SUSPENSION_TIMEOUT` once.

| Fill | First event of the home that the site had not acknowledged | Delay; the limit is 1.6 s | Faults before it |
|---|---|---|---|
| At a | An `IMPORTED` event of b | 2.37 s | A cut from c to a healed 3 s before that event. Site a was then partitioned for 0.9 s, until 0.5 s before the fill |
| At c | An `IMPORTED` event of a | 2.53 s | A cut from b to c lasted until 0.5 s after that event, and one clock of b was 2 s slow |

**A wrong guess** was that a site can import an acknowledgement without logging one before its next fill. `EventLog.append` logs it before every fill.

## The verdict

An independent review (a model) decided it from the promise and the code.

- The manual counts the timeout from when the home *logs* a cancel. The engine logs an event when it applies its entry, and no client or site can see it sooner. The simulator's checker counts from that moment too.
- `DeadlineCheck` started the timeout at most 600 ms after the event's wall time. That is read when the entry is proposed, and nothing bounds the time to its commit, or to the apply of a deferred import.
- A heartbeat names the leader's applied index, and counts only once the receiver has that index. So a slow commit delays the event and the timeout alike.

The first run fits that. The missing event was stamped at 18.98 s, in an entry of imports. Site c, which was not partitioned, had its predecessor at 19.69 s, and still lacked it at 20.42, 21.29 and 22.01 s. Both sites
then got it with the five after it. The events that a lacked held no cancel. Apply times are not recorded, so that is evidence and no proof, and the second run's data was not kept.

The review also found [a real way to break the promise](../bugs/cancels/deposed-leader-renews-contact.md), which is fixed. It needs a deposed leader.

## The new rule

The timeout starts at the earliest proof that the home had logged the event: the receipt of a report of it or of a later event of that log, or another site's import of it.

| Case | Old rule | New rule |
|---|---|---|
| A proof comes within 600 ms of the event's wall time, as a cancel's answer normally does | Counts from the report | The same, or from an earlier import |
| The fill is late even from a later proof | Violation | Violation |
| The fill is late only if the home logged the event before any proof | Violation | Waived and counted, because a correct venue produces this record |

`DeadlineCheckTest` has a fill 1 ms on each side of the limit, for a prompt and for a delayed apply. `fillWithoutLastEventOfHome` got an import at site c, without which its record is of the third kind.

On nine real nodes with two partitions of 5 s, a build that tripled every timeout gave 3 violations and 4 waivers in 167 checks. An earlier planted bug passed, and I suspected the checker. But that bug had spared the second path that suspends, for an unreachable home.
