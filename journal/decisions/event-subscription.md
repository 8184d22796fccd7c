# A subscription to the history

**Problem.** A clearing system had to poll 64 shards, keep 64 cursors and filter out the sites' own traffic.

| Option | Assessment |
|---|---|
| Push the live feed, as a drop copy does | Its order differs between sites, and its events can be lost with a site. No token would be valid everywhere |
| Push stable events from the leaders | Saves 50 ms on average, after a round trip of 70 ms that stability needs anyway. It adds per-subscriber state, flow control and replay to the loops that carry orders. Not built |
| **Read stable pages in the client** | Chosen. It reads continuously while a shard has a backlog, and otherwise every 100 ms: 640 small queries a second for an idle venue. The nodes keep no state for it |

The application pulls batches. It can then block on its database, which a listener on the event loop cannot, and the client holds at most
one page per shard.

Plain paging was not exactly-once in three cases:

- A read from the beginning silently skips archived events. The reader now asks for the digest of the beginning, which fails instead.
- The cursor of one account's page passes other accounts' unconfirmed events. If their site is lost, the token is refused for good. The
  reader limits it to the cursor of the digest at the page's frontier. The digest of the current frontier was not enough: after a move it can
  name a position of the site's replacement, which is above every void one. Two of about 30,000 seeds showed that.
- The session still remembers that cursor, and is refused once with `HISTORY_LOST`. The simulator found this in 4 of 100 seeds. The
  subscription now retries, because the refusal also carries the cut-off.

`--follow` could have cut its file back to the last checkpoint at a restart, but a program that reads the growing file would then see rows
twice. It keeps every complete row instead, and advances the token by their event ids.
