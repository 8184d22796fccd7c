# The audit reports a fill after its suspension timeout

**Open, and probably the checker's error.** Two runs of the audit with `--features fix --seed 1`, on a host with about twice as many runnable threads as CPUs, each violated `FILL_WITHIN_SUSPENSION_TIMEOUT` once.
An earlier run did not. They ran on changes for 0.7.1; the seed was not run on 0.7.0.

| Fill | First event of the home that the site had not acknowledged | Delay; the limit is 1.6 s | Faults before it |
|---|---|---|---|
| At a | An `IMPORTED` event of b | 2.37 s | A cut from c to a healed 3 s before that event. Site a was then partitioned for 0.9 s, until 0.5 s before the fill |
| At c | An `IMPORTED` event of a | 2.53 s | A cut from b to c lasted until 0.5 s after that event, and one clock of b was 2 s slow |

**A wrong guess** was that a site can import an acknowledgement without logging one before its next fill. `EventLog.append` logs it before every fill.

**Established from the first run.** `DeadlineCheck` starts the timeout at most 600 ms after the event's wall time. That is read when the entry is proposed, but the manual counts from when the home logs the event,
and `ApplyScheduler` defers imports. Site b's leader was starved: its entries with only `IMPORTED` events reached a peer after a median of 1.64 s, and the others after 0.75 s. Both peers stopped just before the
missing event, although c was not partitioned. The events that a lacked held no cancel and nothing about that posting. All classes involved are unchanged since 0.7.0.

**Not proved.** Apply times are not recorded, so nothing shows that b applied the event late enough. The second run's data was not kept.

**Proposed, and not applied.** Start the timeout at the earliest proof that the home logged the event: a report of it or of a later event of that log, or another site's import of it. The 222 tests of the checks
passed with that change, after `fillWithoutLastEventOfHome` got an import at site c. It makes the checker accept more, so it needs an independent review, and a run that records apply times.
