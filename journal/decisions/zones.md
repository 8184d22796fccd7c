# Keeping replicas apart by zone

## Problem

Groups started on consecutive nodes, and moves considered only load. Twelve nodes that were numbered in turn over three racks began well
placed, but after one removal 12 of 65 groups had two replicas in one rack.

## Design

A node without a zone is a zone of its own, so one planner serves sites with and without them, and a site without zones starts as before.

| Question | Choice | Rejected |
|---|---|---|
| Constraint or weight? | A move never raises the number of voters that share a zone, and load decides among the rest | A penalty in the load: a hot enough shard would buy its way into one zone |
| A removed node's zone has a node that is not ready yet | Wait for it, while the removed node still runs | Any zone at once, then a second move: two copies of the history, and the group depends on one zone meanwhile |
| A node is down for good, and its zone has no other | Rebuild in any zone | Waiting: two running voters survive no failure at all, and three in two zones survive any node |
| Five control voters on zones of 3, 1 and 1 nodes | Three voters | Five: the large zone's loss would halt the site |
| A site where only some nodes have a zone | The file is refused | Treating those nodes as zones of their own, which hides a forgotten key |
| The four voters during a move | Leadership leaves first, and the removal is sent with the promotion | Joint consensus, see below |

## The gap that remains

Raft changes one voter at a time here. Replacing x1 by x2 passes through {x1, x2, y, z}, which needs zone x, or through {y, z}, which needs both
others. No order avoids that. Joint consensus would, because {x1, y, z} and {x2, y, z} each survive any zone. It was not built: the restart rule and
the witnesses are model-checked for single changes only. The gap used to last a planning round of 300 ms plus a leadership transfer, and now lasts one commit.
A zone that fails within it stops up to four groups until it returns, and loses nothing.

## Wrong guesses

The first planner passed every scripted case. Eighty seeded sequences of adds, drains and removals on the model site then found that choosing a good
*target* is not enough, because the departing voter is chosen again in every round:

- A learner was added to replace a voter of its own zone. Then another voter was removed by the operator, left first, and took its zone with it.
- The control group shrank from five voters to three by dropping both removed nodes, although one was its only voter in a zone.

A removed voter that still runs now stays until a node of its zone has taken over.
