# Model-checking escrow, the reserve and retirement

## Problem

An earlier model had checked the reserve alone, without cancels, reductions or a lost site. The engine then changed
three things: acknowledgements make cancels and reductions final, a park takes effect only when chosen, and a fence waits
for both votes to be acknowledged. Each change interacts with the other mechanisms, and random tests sample few of the
orders in which three sites can import each other's events.

## The model

`models/escrow.pml` gives each site a log and a view of one posting of three units, and lets it import one event at a
time in any causal order. Three choices made the search finish:

- The invariant counts what each site *would* fill by its own view. An oversell is then found without any fill event,
  which saves two or three actions in every failing schedule.
- Events that all sites have applied are erased, so states that differ only in their past are merged.
- A run enables only some kinds of action and bounds their total. Each further action multiplies the states by 45 to 70.

| Actions | Budget | Retired site | States | Errors |
|---|---|---|---|---|
| all | 2 | none | 623,952 | 0 |
| all | 3 | none | 44,571,650 | 0 |
| reserve, fence | 4 | none | 18,308,003 | 0 |
| fence, cancel | 3 | none | 6,080,473 | 0 |
| fence, reduce | 3 | none | 2,885,674 | 0 |
| all | 1 | each of the three | 257,226 to 293,664 | 0 |
| reserve, fence | 3 | a voter | 43,493,717 | 0 |
| reserve, fence | 3 | the custodian | 40,571,634 | 0 |

`models/check` repeats the runs that take seconds. The others take up to six minutes each.

## What the broken variants show

| Variant | Rule that it removes | Result |
|---|---|---|
| `REDUCE_FROM_RETIRED_SITE` | a reduction leaves the share of a site that is being retired alone | negative share |
| `FENCE_ON_UNACKNOWLEDGED_VOTES` | each voter has acknowledged the other's vote | oversell when a voter is lost, after 23 million states |
| `CANCEL_IGNORES_RECLAIM` | a cancel waits for a site with no quota that could reclaim some | fill after a final cancel |
| `REDUCE_WITHOUT_ACKNOWLEDGEMENT` | only a frozen share is retired | oversell |
| `RESELL_LOST_SHARE` | a lost site's share stays in doubt | oversell |
| `SPEND_BEFORE_CHOSEN`, `IGNORE_VOTES`, `FENCE_ON_ONE_VOTE` | the three rules of the fence | sites disagree on balances |

The first was not planted. It was the engine's first version, and the model's first run with a retired site found it in
35,644 states: the home retires from the frozen share of C while the other survivor has already closed C's log and moved
that share into doubt. The random three-engine test found the same fault independently.

## Wrong guesses

- The first `FENCE_ON_ONE_VOTE` fenced once one vote was acknowledged by the other peer, and the search found no error.
  That acknowledgement orders the second peer's evidence just as a vote does, so it was a second vote in disguise.
- Logs of budget + 7 events overflowed in runs with a retirement, because final answers are acknowledged too.

## Not covered

One posting and one custodian; no increase, minimum, tombstone or join. The simulator covers those.
