# What a mass cancel covers

## Problem

In 0.4.0 a mass cancel covered the account's ids below its own, and its targets traded until one queue for the whole shard reached them.

| Steps on a running cluster | Result |
|---|---|
| Post with a nanosecond id, and mass cancel from a process with microsecond ids | Accepted, and the posting still traded |
| Post with ids 1, 2, 3, and mass cancel from that other process | Every later post got `TARGET_CLOSED` |
| Send one huge id, and wait for its eviction | Every later request got `OUTCOME_UNKNOWN` |
| One dealer with 20,000 postings sends 1,000 mass cancels | Another dealer's posting filled 571 times in the 60 s after its own mass cancel |

The id did three jobs: it ordered the mass cancel against other sites, caught the session's requests in flight, and made a repeat
harmless. Each job now has a mechanism of its own. The alternatives below were rejected on paper, and not built.

## Other sites

| Rule | Why not |
|---|---|
| Cover what has a lower timestamp | Clocks differ by more than the delay between sites, so a posting that the dealer saw accepted can escape |
| Cover all that a site accepted before it learnt | The heal of a ten-minute cut would cancel ten minutes of new postings |
| **The same, up to 1 s after the mass cancel's timestamp** | Chosen. Two clocks that may stamp differ by 1 s at most. The price: a posting that another process places at another site just after the mass cancel is cancelled too |

What this covers is a prefix of each site's log, so any number of mass cancels of one scope come down to three timestamps. The matcher
compares against them only while a sweep is unfinished. An account has one sweep, and accounts take turns row by row.

## Requests in flight

| Option | Why not |
|---|---|
| A sender id in every command | It lengthens the order path, and clients of 0.4.0 have none that survives a reconnection |
| The range of the session's unanswered ids | It rejects other processes' ids in that range, and one stray id widens it without limit |
| **A tombstone for each overtaken request** | Chosen. It is exact, and costs nothing unless a request was held, refused or lost |

The gateway knows the requests that it held or refused, and the library those that it lost with a connection. A client of 0.4.0 names
none, so a copy that a paused node of its former site delivers after the mass cancel is not covered.

My first version withdrew amends too. The simulator rejected that: `TARGET_CLOSED` was untrue while the posting had no cancel event yet.
One seed in a few hundred found another path: a leader refused a post, accepted the mass cancel behind it, and died before answering. The gateway
resent both, the post ran, and the mass cancel was a repeat. A resent request is now withdrawn first.

## Repeats

The library repeats its last mass cancel of each scope at every reconnection, hours later and at any site. Without an id comparison that
would empty the dealer's book, so each scope remembers eight ids. Remembering them for good has the opposite fault: a script that always
sends id 1 is accepted and ignored. So at first an id counted as a repeat for 20 s, and later only just after a resumed subscription.

That was wrong. An audit saw a mass cancel end newer postings after 29 s. Its recorder retries old requests, which is the inferred cause; the request table,
which was suspected, never held these ids. A repeat could run again in these ways, each of which now has a test.

| Repeat | Fix |
|---|---|
| By the application, after 20 s | Age no longer counts. A fixed id is a repeat, as for every other request |
| By the library, after eight mass cancels of another process; or after other accounts had evicted the scope | `MassCancelIds` keeps a shard's last 32,768, in at most 1 MiB. Orders cannot evict them |
| At a cut-off site, whose copy after the heal covered what others had posted since the original | Older mass cancels were merged by one origin each. They are now merged by the set of sites that logged them |
| At a cut-off site, where it ended that site's newer postings | The library sends the time since the acceptance, and the event carries it |

An id beyond the table falls into ranges, which can hold an id that never ran. Running it may empty a book, and ignoring it may leave one trading, so it is refused.
The reason is `REQUEST_ID_REUSED`, because released libraries retry a cancel's `OUTCOME_UNKNOWN` for ever. One case remains: a new session, or a client of 0.4.0,
sends no age, so its repeat at a site that has not heard of the original runs there in full.

Two sites can each log a copy. I first recorded only which sites had logged one. In 2 of 200 simulator seeds a third site learnt from one
copy and accepted a posting, which the site of the other copy then cancelled. A scope now keeps the index of every copy.
I also assumed that a site's latest mass cancel covers all that its earlier ones do. One seed in about 12,000 showed otherwise: the latest was the
repeat of an old one, and a posting that an earlier one covered filled. Each of the eight now keeps its own limit and copies.

## Evicted ids

One floor per account became up to 16 ranges, merged at the gap that is narrowest relative to its ids. An absolute gap would join two counters
before it joined two clock readings five seconds apart. An account whose ids are past microsecond times, or a dense counter, keeps a single
range of 16 bytes: a list for each of 9,400 accounts in 64 shards would take 170 MB.

A set of bounded size cannot tell a new id inside a range from an old one, and running it could trade twice. So a process whose clock is more
than the retention of 20 s behind another's is still refused.

At the upgrade, a floor above 2^40 comes to stand for its upper half only. That frees an account which a stray id had locked out. It also forgets
the small ids of an account that mixed them with clock ids, against the documentation of 0.4.0.

## The close

The close is a halt plus a counter in the reference data, so it reaches a cut-off site the way a halt does. Each site logs the counter, and a
replacement site that imports its predecessor's log therefore repeats nothing. Orders expire with the reason `HALTED`, because the library of
0.4.0 throws on a reason that it does not know.
