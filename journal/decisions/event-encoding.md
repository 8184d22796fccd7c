# Event encoding

## Problem

An event is written to nine history files and six write-ahead logs, and crosses two links. The budget is 50 bytes on the
wire. Each of the 31 types must also carry enough to become execution reports without any state, because reports are
replayed from history.

## Options

| Option | Size of a fill | Note |
|---|---|---|
| SBE, as for commands | 87 bytes, by adding up the fields | One generated class per type, so the ledger, the feed and the export would each need 31 cases |
| Deltas against the previous event | Not built | An event could not be read, filtered or hashed by itself. Block compression gets that gain on disk |
| **Fixed header and varints, from one table** | 43 bytes, measured | Chosen |

`EngineBenchmark` measures 38 bytes per posting, 39 per reprice, 43 per order event and 42 over its mix. It uses request
ids near 2^50, which take 8 bytes each; a fill has two.

The same bytes go into the import command, onto the link and into history, so nothing is re-encoded and one running hash
covers all three. Length, type and timestamp are at fixed offsets for code that only ships or merges events. The raw wall
time is stored as its distance below the timestamp, at the timestamp's 65 µs resolution: 1 or 2 bytes instead of 8.

A fill names its posting by (account, request id, instrument, site). The index of the posting's event would be shorter,
but the dealer's report needs the account and request id anyway, and one key means one hash index.

The price of a table-driven codec is that fields are not checked by the compiler: a field that a type lacks reads as 0.

## Request ids from a clock

The client library's ids are microseconds since 1970. As varints they took 8 bytes each, and with the sender tag they raised the bytes between sites from 98 to 141 per request.
They cost no measurable CPU time: a run with `--schedule-ids` took the same. Hashing and the request table treat all ids alike.

| Option | Verdict |
|---|---|
| A new format version in the header | History blocks do not store that nibble |
| One bijection that shortens both counters and clock ids | It needs three ranges, and old events still need a flag |
| Exclusive or with the timestamp | A carry makes the codes of nearby ids long |
| **The zigzag distance from the timestamp, with a flag per id in the lead's varint** | Chosen. The encoder picks the shorter form, so counters stay as they were, and no varint changes its index |

An event's own id now takes 2 or 3 bytes, a posting's about 4, and the tag a fixed 4. In single runs of `open`, the bytes between sites fell from 138 to 113 per request. The [order record](order-record.md)
then raised them to 122. Most of the rest above 98 is the tag, which is random.
