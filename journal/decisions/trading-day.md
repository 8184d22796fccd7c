# Each site follows the schedule by itself

## Problem

A model that ran a trading day on 0.6.0 found that a dealer's post after `close` got `HALTED`. So the venue opened with empty books or with the
previous day's postings, and somebody had to give every close and resume, on both sides of any partition.

## Where the phase lives

| Option | Verdict |
|---|---|
| A cron job that runs the commands | Cannot reach a cut-off site, and its `resume` lifts an operator's halt |
| Each control leader gives `close` and `resume` as an operator would | The same `resume`. Also, a halt wins over a concurrent resume, so a site that closes late would halt the next day everywhere |
| Shards compute the phase from each entry's timestamp | Exact, but puts a calendar and the JDK's time zone rules into the replicated state machine, where replicas must agree for ever |
| One change id for all copies of a transition | The restriction barrier counts changes per site. A site that drops another's copy as known would never reach its count, and import nothing more |
| **A register beside the operators' restrictions: the latest transition of the current schedule** | Chosen. Copies and late arrivals commute, and the stricter of the two phases applies |

The price of "the stricter applies" is that `resume --all` cannot open at night. Letting it override the schedule was the first plan. But an operator who
halts at 16:50 and resumes at 17:30, so that tomorrow opens, would then open the venue overnight. For the same reason `schedule clear` hands its phase to the operators.

The register is per schedule. With one time across schedules, a transition of an outdated schedule could pass a close of the new one, which no site would then run.

## The id of a scheduled close

| Option | Verdict |
|---|---|
| The date | A cut-off site with an outdated close time counts once, which is attractive. But a day that is opened again by a later load closes with a known id, and its DAY orders survive the night |
| The date, and a suffix if the site knows that id | Two sites can differ in what they know. One of them then spares orders |
| **The instant** | Chosen. It errs only towards cancelling, and only if a load is missed across a close, which the command reports |

A site that was down commits every close that it missed, not only the last: one that it left out would run on its arrival from another site, and end newer postings.
It first waits 3 s, because its schedule may have been replaced. `TradingDayScenarioTest` has both cases.

## Stopping on time

The commit needs a control leader, and a restarted site needs seconds to catch up, in which yesterday's postings would fill. So each shard leader also halts
itself at the close, through the path of an expired [control lease](control-lease.md). It converts the time into a monotonic deadline four times a second, so a poll reads no clock.

An open does not advance the restriction barrier. That would hold all imports, and so confirmations, for a round trip at the day's peak.

## The pre-open

It is a halt with a flag that exempts postings. The flag is read only once a request has met a halt, so an open venue runs no further instruction per order, and
matching, books and clients of 0.6.0 need no new state. A reason `PRE_OPEN` was rejected: those clients would decode it as unknown.

## FIX

An engine with a daily schedule logs on with MsgSeqNum 1 and no ResetSeqNumFlag. The gateway refused it until its numbers had caught up, and it then got the
previous day's fills again. Accepting every Logon with number 1 would also hide an engine that has lost its store. So it counts as a reset only if a UTC midnight has
passed since the numbers began, which holds for every daily schedule and needs no setting. `--daily-reset` also covers a first day that is shorter, and a
first Logon that was refused. The Logon's SendingTime decides its day: by the gateway's clock, a client that is 2 s late would use up the reset with its old numbers.

## Checks

One simulator round in five loads a night of a few seconds, and so does a fault kind. `TradingDayChecker` compares each fill and posting with the calendar, and `ScheduledCloses` gives the
closes to `OperatorChangeChecker`. Each rule has a planted bug whose name starts with `schedule-` or `pre-open-`.
The checkers caught five of the six in `TradingDayScenarioTest`, and the sixth, `pre-open-refuses-postings`, in seed 3. Seeds 3 and 5 also catch two of the five. A search of 140 s on three threads missed
`schedule-opens-at-pre-open`, probably because a round's workload often stops before its night ends.

On real processes, a cluster of 0.6.0 with one upgraded site refused both commands at either release. After the upgrade, each site committed each transition within 10 ms of its time.
