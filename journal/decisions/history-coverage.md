# Which events a replica holds

## Problem

Readiness, placement and the fetch each guessed from the *cause* of a gap whether another copy existed. Testers (models) showed five ways to lose confirmed events by that, in 0.7.0.

## Options

| Option | Verdict |
|---|---|
| Every gap makes a replica incomplete | A replacement site would be unready, and could not drain a node, for the days of its fetch. After an accepted loss that would never end |
| Label the causes more precisely | The same replay gives a site's first replicas and a rebuilt one the same gap. Only the peers know the difference |
| Learn the peers' ranges from their refusals | Needs no message. But a leader that is served by another site never asks its peers about the older ranges |
| Send all ranges to the planner | Stateless, but readiness and the fetch are local to a node, and a report could reach 100 KB |
| **Each replica with a gap asks the other members for their ranges** | Chosen. `CoverageSurvey` |

## The answer

| `HistoryCoverage` | Holds, durably | Used by |
|---|---|---|
| `BEHIND` | Less than a member had when it first answered | Not ready, avoids leading, counts for no drain |
| `FOLLOWING` | All of those first answers | Ready. A target that moved with the site's fetch would make readiness flap |
| `COMPLETE` | All of every member's latest answer | May replace a voter's copy |

The fetch skips a range only if no member's latest answer includes it. A retirement needs a leader with no gap at all, outside its initial import.

**Silent members.** A member's last answer stands, and one that has never answered may hold anything. An operator ends that wait by starting the node, on an empty directory if need be.
Only the readiness of a replica with an inherited gap needs no more than its leader's answer, so that a replacement can start with a node down.
A tester (a model) pointed out that such a site could then never replace a dead voter. So a voter that is down, and that the operator has removed, leaves beside one that is `FOLLOWING`.

**Before the adoption.** A replica that has not applied its site's adoption has no gap yet. It surveys too, and must reach the ends of the members' logs.

**Durability.** Only the page that ends a gap is synced when it is stored. A gap that nobody can fill never ends, so the survey syncs before it counts fetched pages.

**Cost.** Nothing without a gap. With one, a request and an answer of 17 bytes per range for each member every 250 ms.

## The simulator

It had missed all five losses, because a surviving site always supplied the events again, and all its nodes had one retention period. `HistoryCopyChecker` therefore checks each step that gives up a copy.
Four planted bugs restore the behaviour of 0.7.0. Each makes the checker fail in `HistoryCopyScenarioTest`, and the seeds below pass without it.

| Planted bug | Seeds that the checker fails |
|---|---|
| `start-deletes-fetched-history` | 1 of 60, of which 25 have a `HistoryRound` |
| `importing-site-counts-as-copy` | 2 of the same 60 |
| `inherited-gap-counts-as-copy` | None of them. It needs a spare node, and a log that holds the whole adoption |
| `first-expiry-skips-events` | 3 of 25 with mixed retention |
