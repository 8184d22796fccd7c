# Trade busts

## Problem

In release 0.6.0 an offer at 9.95 beside one at 99.5 traded 5,000,000, and no command could undo the trade.

## What a bust changes

| Option | Result |
|---|---|
| Return the quantity to the posting | It would create quota at one site for a posting that may be closed, reduced or in doubt at the others, and offer the mistyped price again |
| **Change no balance** | Escrow, daily limits and the totals in reports stay as they are, so no proof changes. The dealer posts again. Chosen |

FIX's convention lowers CumQty in a trade cancel. The gateway does that for a fill that was lost with its site, which the venue has forgotten too. After a bust the venue
still counts the quantity, and a replace states the lifetime total, so a lower CumQty would make the two disagree. CumQty therefore stays.

## Who logs it

| Option | Result |
|---|---|
| Only the fill's own site | Exactly one event, but no bust in a partition, or ever for a lost site's fills |
| A control change | The control log is never compacted, and reports reach sessions only through a shard's log |
| **Any site that has the fill** | Works in a partition. Two sites can each log one. Chosen |

The engine remembers no fills, so the leader reads the fill by its index and puts its fields into the command. The time of a bust then does not depend on the length of
the history. One row for each busted fill makes a repeat do nothing, and keeps the bust that is first in the history, so all sites converge on one. The gateway's translation
of events has no state, so the library and the FIX gateway drop a second notice.

## Followers

A complete export gives a trade its current status. A follower has already written the row, so it gets a second one. The first design reused the fill id as that row's
position, but a restart recovers its position from the rows, and would have written the bust again. The row therefore ends with `bust_id`.
