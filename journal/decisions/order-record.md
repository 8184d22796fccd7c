# The order record

## Problem

A model that ran a trading day on release 0.6.0 could not tell from the history what an order had asked for. One that filled at once left only a `FILL`,
without its limit, time in force or protection bound. A `HALTED` rejection had no side, price or quantity, a refusal for size or tick left nothing, and
FIX's ClOrdID never reached the export. Each event is applied by nine replicas and crosses two links, so every added byte counts.

## Where the terms go

| Option | Cost for each order | Result |
|---|---|---|
| An `ORDER_ACCEPTED` event before the first answer | A second header, account, id and instrument, about 25 bytes, and a second apply at nine replicas | Not built |
| More varints in the five first-event types | Six more varints to decode in every import, also in later fills | Not built |
| Optional varints behind a presence mask | Only those present, but each is decoded at six importing replicas, and text does not fit | Proposed, and dropped for the next |
| **A trailer: the bytes between the last field and the event's length** | One flag byte, and 1 to 3 for a limit that differs from the price. An importer only compares two offsets | Chosen |

The trailer omits what the event states: the side, and the quantity as filled plus remaining. The default wait and bound are implied. A limit is its distance
from the fill's price. Prices have 8 decimals, so 0.05 is 5,000,000 and four bytes as a varint; with its power of ten in three bits it is one.
Texts travel only if the client gives one, and only in the first event. Putting the client's id into every fill would have needed a variable-length column for
waiting orders, so the trade report is joined by request id instead.

Control characters are replaced when a text is read. A followed CSV file is recovered line by line, so a line feed in an id could have forged a row's position.
A fuzz test of the gateway found that a damaged trailer from a peer stopped the formatter with an unchecked exception; it is now a malformed message like any other.

## Why a fill got its price

The first proposal was to put the best price passed over into the first event. That explains the wrong fill: the first one is usually at the best price, and the
second, or one after the quota wait, is the one that a client disputes. So each fill has the price, and only if there is a better one.

Replaying the history to the fill would need no bytes, but takes time in proportion to the history, and reachability is in the command log, not in events.
Threading the executor's real branch through to the fill would touch every matcher. `PriceEvidence` instead classifies the state at the fill, changes nothing and
spends no budget. Its last cause, `QUOTA_UNOBTAINABLE`, is therefore a remainder: it does not say which forecast or earlier order was decisive.

## Cost

`EngineBenchmark`, with `EventLog.hasTrailers` as it is and returning false, alternately, on four CPUs of a host with a load average of 40 to 80. No request has a client text.

| Round | Without trailers | With trailers |
|---|---|---|
| Market open: bytes for each event | 42 | 46 |
| Market open: ns for each request, the median of each run's last three rounds | 1,747; 1,675; 1,767 | 1,832; 1,670; 1,689 |
| Only orders: bytes for each event | 43 | 48 |
| Only orders: ns for each request | 1,540; 1,267; 1,687 | 1,599; 1,589; 1,169 |

The time is below this host's noise. The bytes are more than the 2 that a round limit takes, which was the guess; where the rest comes from was not examined. The benchmark has one site, so it
does not measure importers, and the cost of client order ids in a full cluster has not been measured.

## Refusals and logons

| Option | Gain | Why not |
|---|---|---|
| Events, from rate-limited commands | Replicated, exported and backed up | An unauthenticated peer could grow a history that is never deleted. The refusals of an overload, a lost quorum or a full disk would need the very log that is refusing. Every read-only command would change the digests by logging on |
| The node's ordinary log | No new files | It cannot be queried by account, and a flood hides errors |
| **Rotated JSON Lines files on each node** | Works whenever the gateway does | Chosen. A node that is down cannot be asked, and `explain` says so |

A refusal beyond the limits costs a read of one atomic and two additions. The limits are by account first, so that one flood displaces nobody's record, and each kind has
its own files, so that refusals never rotate logons away. The control loop's background thread writes them: a gateway's did no disk access before, and a hung disk would have stopped its history pages.
