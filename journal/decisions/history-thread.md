# Sharing the history thread

## Problem

`audit/run --rate 150000 --seconds 50 --accounts 960 --seed 3 --node-setting log_mib=256` restarts five of nine nodes within 15 s.
Cancels on the hot shard were answered 8 to 29 s late, although that shard had a live majority. One was stamped 11 s after it was
sent, and reported 18 s after that. Two restarted nodes needed another 30 and 50 s after their warm-up.

## Cause

One thread per shard loop writes history blocks and serves every read. A replica stops persisting entries when one of its logs has 64
unwritten blocks, and the hot shard gets there first.

A session repeats its pending cancels on each new connection. The answer to a repeated request is searched in the history, and for a
cancel that is not final yet, the search goes on to the end. The gateway repeated each unanswered step every second, and the leader
started another read each time. A heap histogram, taken 100 s after the load had ended, showed 3,736 such searches and 8,535 reads
queued on one thread. Each write waited for four reads of up to 16 blocks each.

## Attempts

One run each.

| Change | Result |
|---|---|
| None | 69 of 139,617 cancels late |
| Overdue tasks run at normal priority, and a peer's repeated history request starts no second read | Cancels still waited 18 s at the gateways. The run was stopped when digest queries kept timing out |
| Also: a shard runs two history queries at a time, a repeat starts nothing, and reads get at most half of the thread's time | None of 184,783 late. Orders refused as overloaded fell from 238,191 to 30,869 |

The last build also had other speed work, so its refusals are not due to this change alone.

**Wrong guess.** The stall ended with the warm-ups, so I blamed the thread's low priority on a saturated host. A thread dump then
showed it using a whole core. The priority change stayed, because commits depend on that thread, but it has no gain of its own here.
My first time limit for reads also missed those that had reached the head of the common queue, which were nearly all of them.
