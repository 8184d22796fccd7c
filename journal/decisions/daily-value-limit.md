# The daily value limit

## Problem

A trader with `max_quantity` 5,000,000 bought 800,000,000 in 1.5 s. A limit on a firm's day has to hold over 192 state machines (64 shards at three
sites) that may not ask each other before a fill. A firm should still be able to use nearly all of it, even with one order.

## Options

Only the chosen design was built. The others failed on paper.

| Who holds the allowance | Why not |
|---|---|
| Gateways, with leases from the control group | A gateway is not replicated, so each failover loses its leases until someone recounts the history. It does not see the end of a resting order whose session has gone, and it cannot tell a resend from a first copy. Each lease would also be a change in the control log |
| One counter per firm and site, which every order visits | Two commits per order instead of one |
| Fixed parts for sites and shards | With a limit of 500,000,000 a shard has 2,600,000, so an order for 5,000,000 never fills |
| One coordinator without durable state, which fences and recounts the shards | A cut-off site cannot move allowance among its own shards, and one shard without a leader blocks a recount |
| **Shards, with one pool per firm and site** | Chosen |

| When the value is counted | Why not |
|---|---|
| Reserved at the order's limit price, and returned at its end | A sell fills *above* its limit, so a sell at 0.01 would pass any limit. Every way to end an order would need a return, and a resting order would span days |
| **At each fill, after a check that the whole remainder fits** | Chosen. It is two calls in the engine. The request table already makes a resend harmless, and the promise is a sum that a back office can recompute |

| How a short order waits | Why not |
|---|---|
| Refused at once, with a refill in the background | The first large order of each day and shard would fail |
| Held at the leader before it is proposed | A second queue, which cancels and mass cancels would have to overtake correctly |
| **As a queued order of the engine** | Chosen. Cancels, deadlines and failovers already work for those. Its timer also repeats the request, so the exchange has no timers and no state outside the engine |

Transfers are messages that state a link's totals, not events. Shards of one site share no log, so messages were needed anyway, and one mechanism serves both
levels. The history gets no new event type.

## Lowering a limit

The first idea was that each pool subtracts a third of the reduction. That is wrong. With a limit of 900, let a have used 600, of which b and c each gave 150. After a
reduction to 600, a has -100, but b and c have 50 each, and the total reaches 700.

Freezing the firm until all 192 shards have reported is safe, but stops it everywhere while one site is cut off. Instead a pool withholds the highest debt that each
peer can have, until that peer reports that it has none. The model has a broken variant for each of the five rules that this needs. The least obvious one: a
pool may send withheld allowance, because otherwise debts are never paid, but only to a peer that knows the reduction too.

## Days

The day is the date of the hybrid timestamp, so clock errors cannot make the trade report disagree with the limit. One case needed more: a shard starts the day
without an event, and a new leader, whose clock is behind, stamps a fill with the old date. Starting a day therefore raises the hybrid clock.

A retired site's share passes to the survivors only on a day that starts over an hour after its logs closed. This is the one assumption about time: all shards
close a retired site's logs within an hour of each other. Without any handover, firms would have two thirds of their limits until the site is replaced.

## Postings

They are not counted. Their fills happen at any site from quota that is already there, so the value would have to be reserved when the posting is accepted. Dealers quote many
times what they trade, so a limit that allows their quotes would not limit their trades.

Counting them at the fill instead would make each posting's quota usable only where its firm has allowance. Every sum of a book would then overstate what an order
can fill, and a trader would wait or fail for a dealer's limit. So the limit stays one on orders, as a broker's credit threshold is, and dealers have quote protection.
The risk was that an operator believes otherwise. A firm without a trader was already refused, but one with both roles was told only that it "has max_daily_value", and
a dealer account could be added later. `firms limit`, `accounts load` and `firms list` now name each such firm.

## Value

`price_type` defaults to `unit`. If an operator forgets it for a bond, limits are 100 times too strict, and the first refusal says "per unit". The other default would
make them 100 times too loose for any other instrument, silently. Rounding each fill up would refuse an order that uses exactly the limit, so a shard carries the fraction.

## Reference prices

60,000 prices are 720 KB a day, and the control log is never truncated. Keeping them in the shards would need a second way to reach a cut-off or replaced site, and the gateway could not
state the band in its refusal. So they are control changes, and a log drops the rows that a later published load has superseded. Logs are compared by the ids of their changes, so a
pruned change is still the same change.

## What the checks found

- A scenario that drops three of four messages stranded allowance. A transfer between two pools was lost, and only the third site asked for more, so nobody repeated it. A pool that cannot
  cover a request now asks its peers, whose answers state the totals.
- The first test of a new day failed. Its schedule moved the time zone west, which lengthens the current day. The simulator therefore loads its schedule before the first limit.
- The planted bug `pool-withholds-nothing` fails at seed 5. The model's six correct variants have 0.3 to 5.1 million states, and all 14 take 32 s on four CPUs. With a limit of 6
  and three transfers, one variant had 11 million states and another did not finish in 200 s.

## Commands

One run each, on three sites of one node with 64 shards that shared four CPUs of a busy host. The times include about 1.5 s for the JVM's start and the logon.

| Command | Small | Ten times that |
|---|---|---|
| `instruments load` with all risk columns, of 6,000 or 60,000 instruments | 3.7 s | 7.3 s |
| `instruments load` of new reference prices | 2.7 s | 7.2 s |
| `instruments list` | 1.5 s | 2.4 s |
| `firms limit`, among 100 or 1,000 firms | 1.9 s | 2.0 s |
| `firms list`, with one or two of them limited | 2.1 s | 1.7 s |
