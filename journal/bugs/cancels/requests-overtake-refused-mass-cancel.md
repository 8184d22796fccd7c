# A session's orders overtook its refused mass cancel, whose retry ended them

**Found by** simulator seeds 9000166 and 9000673, with the rule that a mass cancel spares its own session's later requests.

**Cause.** A leader that could not log had filled its queue of deferred cancels, and refused a mass cancel as `OVERLOADED`. The library retries after 100 ms.
Once the leader recovered, a later request of the session ran first. In 9000166 that was an order ahead of the mass cancel in the library's list of retries.
In 9000673 it was a posting that a closed connection had left in a gateway's queue. Rules version 5 spared such requests by age. Version 6 relies on order alone.

**Wrong guesses.** The gateway's requeueing after a leader change, its throttled queue and its held queue all keep the order. The events do not show
a refusal that the library retries, so only a replay that printed each copy and refusal showed the cause.

| Option | Result |
|---|---|
| The library retries in id order, and holds new requests | Misses what is already in transit, as in 9000673 |
| The gateway holds postings until the mass cancel before them is applied | Adds a commit to every cancel-and-post, and a second mass cancel would overtake them |
| Never refuse a mass cancel | Unbounded memory and disk |
| **After a refusal, refuse the session's postings and orders until the retry** | Chosen |

**Fix.** The gateway keeps the refused ids of each session and shard (`RefusedMassCancels`). The leader covers what the gateway sent before it had the refusal:
each request batch states which outcomes the gateway has (`UnacknowledgedRefusals`). A repeat that an earlier leader may have run gets `OUTCOME_UNKNOWN`.
A client need not retry, so the gateway's refusals end after 2 s. `RefusedMassCancelTest` scripts each part.

[Two gaps](posting-overtook-the-1025th-refusal.md) were closed later.
