# Three checkers were looser or stricter than the manual

An independent check of release 0.6.0 (a model) found all three.

## The simulator allowed 1.9 s for 100 ms

`DeadlineChecker` mapped each leader's clock reading to true time. It stored raw readings, but an event rounds its own down to 65,536 ns, so 0 of 3,009 lookups
hit. The default for a miss dated the fill 800 ms early, and every order got another 1 s for pacing.

Readings are now rounded. The 1 s applies only to a book that has had over 32 postings, since shorter searches are never paced. The planted bugs for the quota wait and
the suspension timeout now fail at seeds 17 and 15; the first had needed over 200.

A silent default had hidden the fault, so a miss became a violation. **That was too strict:** about 1 in 500 seeds has one, presumably a proposal at an instant at which the
checker is not polled. A miss now uses the readings within 50 ms, the longest interval between two polls, and fails only if there is none.

## The audit allowed 1.2 s of skew

It compared two wall times, each of which can be 600 ms off. But an event follows the sending of every request that its log had answered, and precedes every
later report, and both are on the recorder's one clock. `EventTimes` takes the narrower bound, so under load the rules hold to the manual's 100 ms.

## The audit's 3,225 alarms at the peak

It assumed that a cancel's event is stamped before any fill that skips its target. A cancel that is sent ahead of a backlog can stop a posting without an
event, at a site whose clock is behind. The audit now allows that for up to 1 s, if the cancel may have come first on the recorder's clock. A mass cancel of rules
version 6 gets no such allowance: it is logged wherever it stops something, so it counts from its position in that site's log, which is stricter than before.

## A request "ran twice"

In seed 5,300,059 the first run was void. A resend after the start of the replacement got a fresh test of whether its site was lost, and so was resent once more, to the
replacement. A repeat now inherits that test from its first copy.

## Unknown outcomes

`ResendChecker` accepted `OUTCOME_UNKNOWN` for any resend. It now demands a cause. The first version knew only refusals and eviction, and failed 6 of 200 seeds: in all six, the history
with the answer was damaged or archived. A later seed failed because 2,673 targets of pending cancels had filled a request table of 1,024, so those count as entries too.
