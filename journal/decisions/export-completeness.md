# Making an export complete

**Problem.** With site c paused, `history export --through NOW` exited with 0 and left out a confirmed fill. It stopped at the
frontier, as documented, but a script cannot tell that from a quiet day.

Waiting until the frontier passes the time does not work by itself. The frontier is the oldest of the three logs' last timestamps, so
it never moves on an idle shard, and most of 64 shards are idle after the close.

| Option | Why not |
|---|---|
| Compare the stable with the live history at this site | Misses the fills of a site that is cut off. It is kept for an export without `--through`, which promises only what this site has |
| Read the log ends from all three sites | The exporting host must reach every site, and its own clock decides when the time has passed |
| Read the link lags from `status` | Only operators may, and it also relies on the host's clock |
| A heartbeat event every second | About 17 million events a day in an idle venue |
| **A marker event on demand** | Chosen |

A digest query for a time that is beyond the frontier, but has passed on the leader's checked clock, makes the leader log a
`FRONTIER_MARKER`. The other sites acknowledge it, and the frontier passes the time after one round trip. No clock of the client's is
trusted, every account can use it, and any two sites write the same bytes for the same `--through`. A shard logs at most two markers a second.
Until every site has rules version 4 there are no markers, so `--through` fails on an idle shard and names its frontier.

## Reference files

Ignoring unknown columns made `Max Qty` an account without limits. Guessing the intended column could be wrong too, so an unknown
column is an error, and `--ignore-column` names those that are not for Mulberry. `Total` and `9.12828E+11` are valid symbols, and
`TOTAL` could be a real one, so they are refused by pattern, with `--accept-symbol` as the override. The CUSIP `912828E12` must pass:
the pattern for scientific notation therefore needs a decimal mark or a signed exponent.
