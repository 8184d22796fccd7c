# Every stop of a posting has an event

## Problem

All four audits at the peak on virtual machines failed the matching rules ([audit.md](../verification/audit.md#the-final-pass)). A fifth run kept its record, and had
6,309 violations of priority, 1,490 of the local share and 1,402 of `SOLD_OUT`. All were in the hot shard, in the 14 s between a heal and the
retirement of site c, and came from 36 pairs of a posting and a site. The twelve pairs whose events we read account for 96% of them.

Two things stopped a posting without an event, on the argument that not filling is always safe:

| Stop | What went wrong |
|---|---|
| A cancel that is sent ahead of a backlog | Site c was lost with 8 s of its log still unimported, so its cancels became void after the survivors had obeyed them. The history showed postings passed over for up to 10 s without a cause. The retirement then revoked the stops, and one cancelled posting sold all its 117 units |
| Cancel-on-disconnect | Only the sweep's cancels were logged, 1.6 s late in an earlier run. Other sites filled until then, and for good if the site was lost in between. Orders that waited at other sites were never cancelled, although the manual said so |

The first explains every posting that we read. That is an inference, because the old code left no trace of an early cancel: the postings stopped while c
was sending its backlog, and two of them within 100 ms of a cancel that the client later repeated at a survivor. We had expected the second
cause, and had fixed it before the record was read.

## Options

| Option | Result |
|---|---|
| Excuse such postings in the checker | Rejected. A cancelled posting would still trade again, and nobody could verify priority from an export |
| Remember which site sent each early cancel, and revoke only the retired site's | Built and dropped. It helps when a third site is retired, but not in this run |
| **The receiver logs the early cancel as its own** | Chosen. Orders already worked so. It costs two more events per posting that is live at a site with a backlog |
| Log cancel-on-disconnect as `MASS_CANCELLED` | Rejected on paper. It would cover the next second of postings of a dealer who has moved to another site |
| **`ACCOUNT_WITHDRAWN`, with one cut-off timestamp per site** | Chosen. A shard that may not stamp fixes the cut-offs at once and logs them later, so a long clock fault cancels nothing newer |

The three timestamps are not CSV columns, because a followed export refuses a file with other columns.

## The checker

It lost four tolerances: 1 s before another site's cancel, except in an upgrade; 1 s before the first cancel after a disconnection; a fill after a retirement;
and postings whose site had already applied the mass cancel. A fill after an `ACCOUNT_WITHDRAWN` that covers it is a new violation.
The seed and fault schedule that had failed then passed, and so did three new seeds, one of them without io_uring.

One rule demanded too much. On one host, `MASS_CANCEL_IS_COMPLETE` failed 724 times. In the traced case a client had repeated a mass cancel that was
lost with site c, with its age of 7.6 s. The engine spared what followed the first copy by over 1 s, as the manual says, but the rule subtracted the age
only for a site's own postings. It now does so for all, which changes nothing at age 0. The stored record then passed, and so did a new seed.

## The alarms for void fills

An earlier run had 20 `NO_OVERSELL` alarms, after which the checker let void fills use an increase that was forwarded to the lost home. To test that
allowance we removed it again, and provoked the case with a round trip of 4 s to site c before its loss. A one-way cut did not provoke it.

One posting raised three alarms. Site c's restarted nodes showed a void increase of 8: 118 + 8 were issued, and 102 + 24 void were filled. Summed from c's own
log in these two runs, none of 11,110 postings with void fills was oversold. The record of the original 20 alarms had not been kept.

## A slow backlog

In one passing run, site b's hot shard stayed 14 to 20 s behind site a from b's power loss until the load ended. Catching up yields to local requests, and a
saturated shard leaves it little. Everything in such a backlog that no third site holds is void if its site is lost.
