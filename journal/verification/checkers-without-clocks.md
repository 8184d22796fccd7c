# Checkers for mass cancels without clocks

## Problem

The checkers of release 0.6.0 followed the engine's special cases: ages, held postings, merged slots and renumbered closes. Four of the seven failed seeds of
that release came from one rule on ages, and the one that was traced was a false alarm. Rules version 6
removes those cases, so the checkers had to be written again, from the design and not from the engine.

## Options

| Option | Verdict |
|---|---|
| Gate each old rule on the rules version, and add new ones beside it | Keeps over 800 lines for an upgrade that lasts minutes |
| Run the engine's slots and watermarks as a second implementation | It would share the engine's mistakes |
| **One model that says which mass cancel *must* and which *may* end a request** | Chosen. It needs only the order in which each site applied events |

The simulator's model knows the true order of sends too, so it needs no sender id to say what must end. It simulates the slots only to tell which
copy is beyond the limits. The audit's model has only the history, and excuses every mass cancel of a shard that may have evicted one. A copy of rules
version 5 is one extra condition in each. Closes and disables are also checked against the operators' commands, since a model that trusts the
logged id cannot see that an id was ignored.

## What the rules missed at first

| Gap | Shown by | Change |
|---|---|---|
| A site that forgets its overflow slots | The planted bug survived 600 seeds. The posting's own site cancels it a round trip later, and the importer seldom has quota | The posting must be stopped after the entry that imports it. That caught the bug in 249 seeds. Slots have [since lasted far longer](../bugs/cancels/heal-ends-book-after-nine-senders.md), so the planted bug is deleted; `MassCancelArrivalTest` fails with it |
| A repeated close that ends a posting whose home holds all of it | A unit test that did not fire. That cancel has no `CANCEL_PENDING`, and the old checker had the same gap | `CANCELLED` is checked too |

## False alarms of the new rules

| Alarm | Cause |
|---|---|
| A mass cancel ends a request "outside of its scope", in about 1 of 1,000 seeds | A session that followed a `HISTORY_EXPIRED` had resent the request, and so named it. The model kept only the first send |
| A colliding session takes another's report | It had not sent its own request yet |
| A repeat of another session's mass cancel has no answer | The library reports none, except after a move |
| Another process's resend of an order runs after the session's mass cancel | The session names only its last 256 refused requests, as the protocol says |
| A posting is not stopped at its import | Rules version 5 had suspended it |
| The audit: 59 postings cancelled after every close | A cancel-on-disconnect's cancels were sent ahead of its `ACCOUNT_WITHDRAWN` |
| The audit: 12 postings cancelled before their session's disconnection | A close had cancelled them |

## Product bugs that the new workload found

| Bug | Seeds |
|---|---|
| After a move, a mass cancel did not name a request that had never been sent. The rule for withdrawn requests caught its resend | About 1 in 1,000 |
| [Long searches starved the account's other sessions](../bugs/requests/searches-starve-other-sessions.md) | One |

## Floods

A flood of 600 mass cancels makes a shard evict ids, and names the session's uncertain requests 600 times. At first it could recur without limit. Two of about 4,000 seeds
then missed the 20 s limit after the heal: one had 20,000 cancels, and the other 48 floods. With a longer limit they finished in 25.5 and 27.3 s, so they are cases of
[the known limit of long runs](throttle-counted-reads.md). The limit stays. A seed now has at most three floods, since one evicts every earlier id. In the second seed the
replacement's shard also changed its leader 35 times while it imported, which is not explained. The bound on floods does not remove such failures: with it, seed 286 still
missed the limit while a site was importing.

[An independent review](review-of-checkers.md) removed that bound again: such seeds had two product bugs.
