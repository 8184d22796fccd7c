# A FIX quote's size holds across sites

## Problem

A quote with a size cancels the previous side's posting and posts another. Release 0.6.0 answered as soon as its own site had done both. Other sites filled the old posting
until they heard, on top of the new size: for half a round trip normally, and for the whole of a partition. A reviewer (a model) found it by reading. With separate processes and site c partitioned, a dealer whose
quote of 900 had been accepted then sold 992.

One more case limits the options. A fill that another site made just *before* the quote [must not reduce it](../bugs/fix/fix-refreshed-quote-loses-size.md). The gateway receives that fill
and one made just after the quote in the same way, and clocks differ by more than the flight time. The only boundary that the gateway controls and the dealer sees is the answer.
So the promise is that what fills after the answer is within the size.

## Options

| Option | Judgement |
|---|---|
| Amend the old posting to its known fills plus the size | The escrow does the accounting. But it brings the earlier bug back, and covers no change of minimum or Account, no side that sells out meanwhile, and no quote after a withdrawal |
| Amend, and add back the fills with an earlier timestamp | Oversells by what a site with a slow clock fills |
| Post only once the cancel is final | Exact, but each quote leaves a gap of one round trip, a dealer who quotes faster than that is never live, and a partition ends all quoting |
| Only delay the answer | Right without faults. In a partition the full size is live without any answer |
| Withhold the old side's whole open quantity | An unchanged size leaves nothing to post for the whole partition |
| **Post at once, delay the answer, and withhold what the sites without the cancel hold** | Chosen |

Only the chosen one was built.

## Mechanism

`ReplacedSides` tracks the replaced postings whose cancels are not final. After 500 ms, at the next tick of one second, it asks which sites lack the cancel and what they hold.
It reduces the live side by that with an amend, which cannot escape a mass cancel as a new posting could. Later quotes are posted reduced. When a site is
reported unreachable, it measures the live sides in advance, so that a resting order cannot take a full size either.

**Wrong guesses.** The first design acted only on that report. But it comes 1 s after the partition, and a dealer who quotes every second has replaced every side by then, so the onset
is the main case. The second summed the replaced postings, so three quotes in that second would have withheld the whole size. A site applies a cancel before the posting that follows it, so the
maximum for each site seemed to suffice. That was [wrong too](../bugs/fix/fix-quote-size-on-slow-link.md): it bounds one instant, and the site can fill each side in turn.

## Cost

The answer to a changed size takes a round trip instead of a local commit; the side itself is live as soon as before. A quote that is sent in the first second of a partition is live in full
until its reduction, up to 1.5 s later, and fills in that time precede its answer. Withheld quantity is not added back at the heal, because that would be a posting that the dealer did not just ask for.

**Tests.** `ReplacedSidesTest` and `PartitionedQuoteTest`.
