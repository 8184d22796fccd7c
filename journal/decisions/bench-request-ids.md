# Which request ids does `bench` send?

## Problem

The generator sent each account's counter. Users call `nextRequestId()`, whose ids come from the clock and carry a [sender tag](sender-tags.md).
So the benchmark measured a cheaper path than theirs.

| Where | What a generated id costs beyond a counter |
|---|---|
| Generating | A clock read, the account's and the process's state, and a record of the unsent id. [Measured](../measurements/client-cpu.md#fewer-objects-per-message) |
| Generating, in release 0.6.0 | One lock for all threads of a process. Under it, an array of 4 MiB was copied every 524,288 ids |
| Each report | A search among the account's recent ids |
| Events | Each id is a varint of 8 bytes instead of 1 to 3, and a first event has up to 5 bytes of tag. |
| Gateway | Less: the refusal of a tagged request needs no check for an earlier copy |

A copy of `ShippingBenchmark open 100000 1` with long, tagged ids sent 142 instead of 104 bytes per request between sites, and 835 instead of 740 within them.
The whole simulation's CPU time was 14% higher, in one pair of runs on a busy host and with compilation still going on, so that figure only says to look further.
Encoding an id as its difference from the event's timestamp [later saved](event-encoding.md#request-ids-from-a-clock) most of its bytes.

## Options

| Option | Verdict |
|---|---|
| Add the time of the run to each counter | Long ids, but no tags. And the library takes them for resends; see below |
| A new library call that declares an id as new | It has the nodes' cost and not the client's, and adds an interface only for the benchmark |
| Translate each response on the event loop | A posting's id belongs to another loop, and the search would be counted as latency |
| Rewrite the schedule with the wire ids | Every lookup of the checker becomes a search, and `fills.csv` needs the old ids too |
| **Record wire ids, and translate each response once, in place** | Chosen |

A loop's ids ascend, so its array of them is searched directly. A generated id takes eight bytes in the log, so any schedule id fits in its place.
The checker, the record and `fills.csv` see only schedule ids. An id that the named account did not send stays as it is, and so is a violation.
All connections of an account are now on one loop: otherwise two sites' amends could get their ids in another order than the schedule's.

Schedule ids remain in four cases. A running cluster keeps its history, which scripts may search for a trace's ids. Several generators cannot know
each other's ids. A target that is not yet sent has no id. And one process cannot draw over a million ids a second without leaving the clock.

## A mistake that this uncovered

The first full run printed that it used schedule ids. The trading day had begun to log events in a new cluster, so `bench` saw history and raised its ids to the
current time. That time preceded the logons, and the library treats such an id as a resend from an earlier session. Every request then entered a tree map, which took
a ninth of the loops' time, and 243,218 refusals became `OUTCOME_UNKNOWN`. Runs with `--config` on a used cluster had always done so.
A cluster that `bench` starts now has no offset, and any other offset leads the clock by ten minutes.
