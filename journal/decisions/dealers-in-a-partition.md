# What a dealer is promised in a partition

## Problem

An independent check of the manual against the brief found two defaults that were documented, and that no dealer would expect.

- A dealer with cancel-on-disconnect loses its connection while its site is partitioned. The cancel runs at that site alone, and the
  other two fill its postings until the heal, or for ever if the site is lost. A posting could ask for a suspension timeout, but
  only in the Java and binary interfaces, and only if the dealer knew why.
- A reprice is answered `AMENDED`, which the manual called final. A partitioned site fills at the old price throughout, and nothing
  told the dealer that there was a partition.

No site can act on a message that it has not received. So the far side must stop by itself, and the near side must say what it knows.

## Stopping the far side

| Option | Verdict |
|---|---|
| Every posting has a timeout | Rejected. A partitioned site would fill nothing after a second, and dealers who post for the day want it to |
| Ship the account's cancel-on-disconnect setting, and let the far side cancel | Rejected. A partition would then destroy the book of a dealer who never disconnected. A suspension ends by itself |
| The library sets the timeout | Rejected. Wire clients would not get it |
| The gateway writes the default into the posting's own field | My first design, and wrong. That field is in the hash that recognizes a resend, so a resend after a change of the default, or from a session without the option, would get `REQUEST_ID_REUSED` for a posting that is live |
| **The command carries the default in a field that is not hashed** | Chosen. Four bytes per posting. The event is unchanged, so a site of release 0.6.0 honours it too |

The default is the cancel-on-disconnect timeout: a partition that hides the cancel began before the cancel ran, so the far side
stops at most that long after it, and no later than the cancel if the partition preceded the disconnection. It is at least 1 s,
because shorter silences occur in a failover. An account can have a default of its own, and the shorter one applies.

An independent tester (a model) set an account's default at an upgraded site while the writer site still ran 0.6.0. The writer ignored the extra
column, and the command exited with 0. The library now sends a timeout under command names that 0.6.0 refuses, as it does for instrument rules.

## Saying what is known

| Option | Verdict |
|---|---|
| Answer a reprice `AMEND_PENDING`, and `AMENDED` once every site has it | Rejected on paper. Reprices are most of a dealer's traffic. Each would take a pending row, a second event and 70 ms, and a partition would fill the row limit with them |
| Push an acknowledged position per site, like a confirmation | Rejected on paper. It adds a frame per dealer and shard every few milliseconds, which matters only during a fault |
| **Push the set of unreachable sites, and answer a query for one event** | Chosen. One byte per feed batch, and nothing else on the order path |

The notice takes 1 s of silence and up to 750 ms to arrive, so it does not say which reprices were lost. The query does, from the
acknowledgements in the shard's own log. A site's acknowledgement follows all of its earlier fills, so an empty answer also means
that this site has every fill at the old price.
