# A heal ended a dealer's book at the healthy site after nine mass cancels

Found by an independent tester (a model), by reading the code, and confirmed on three processes.

## Problem

Site c is partitioned. Twelve processes of a dealer each send a mass cancel at site a, and the dealer then posts at a. About 5 s after the heal,
c cancelled that posting. With eight processes it stayed. One session of the 0.6.0 library does the same, because its mass cancels have no sender.
The manual's limit spoke only of the lagging site's postings.

A scope had [eight slots](../../decisions/mass-cancel-on-arrival.md). At the heal, a sent its last eight ahead, and c logged them. Then c imported the four
older ones, which pushed four of its own copies into the overflow slot. When a's events for those four arrived, no slot had their ids, so c
never learnt that a had them. It took all that a had posted before it imported c's copies as lacking a mass cancel.

The simulator and the audit excused this: both allowed any wrong end in a scope that had overflowed.

## Options

| Option | Result |
|---|---|
| Overflow imported slots before local ones | Fixes this trace. One more mass cancel during the backlog, or two peers that send different sets of eight, bring it back. Not built |
| Send the origin's index with an early copy | Needs new fields in the message, command and event, and does nothing for a client's repeats. Not built |
| Count the members of each overflow slot, and move one when its copy arrives | The highest index cannot be lowered while an old member remains, so the error stays. Not built |
| More slots in each scope's row | 64 slots take 2.5 KB in every scope, and nearly all scopes need one. Not built |
| **A row per slot, with a bound for the shard** | Chosen |

A shard now keeps its latest 32,768 slots, as many as its ids, and beyond those the last eight of each scope. A slot takes 72 bytes without its
indexes, and a session still takes one per scope. A cursor per scope and site keeps the check of an imported posting at constant amortized cost.
A scan sends ahead the last 64 slots of a scope, which bounds its message. Both checkers have lost their excuse for a ninth sender.

The same trace still ends the posting after 40,000 mass cancels without a sender in one partition, which is beyond the shard's bound. With a sender it stays.
Random seeds now seldom fill a shard's slots, so the planted bug that forgot the overflow slots is gone. `MassCancelArrivalTest` fails on that bug.
