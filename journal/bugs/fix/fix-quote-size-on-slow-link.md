# Fills after a FIX quote's answer exceeded its size on a slow link

An independent tester (a model) found it in 0.7.0. With 2 s of delay to site c, a dealer sent an offer of 900 six times. After the last one's answer, 2,136 filled.

**Cause.** For each site, the gateway withheld the largest part of any replaced side, because a site applies a cancel before the next posting. But the site imports a side, fills it, imports the next, and fills
again. The gateway cannot tell a partition from such a link.

**Fix.** The answer needs the new side plus the *sum* of the replaced ones to be within the size. The sum is withheld if that leaves something to post, and at least what the pending sites hold of the new side. Otherwise the
largest part is withheld as before, and the answer waits. Also, a cancel that a clock fault defers has no position, so no site counted as lacking it. Now all other sites do.

| Option | Judgement |
|---|---|
| Always withhold the sum, and reject a quote that it exhausts | Simplest. But three sides of 900 reach that, so a dealer who quotes twice a second could not trade for the whole of a site's outage |
| Always withhold the maximum, and only delay the answer | One quote in a partition's first second would leave all later ones unanswered |
| Give such sides a suspension timeout | It would override the account's `suspend_after_ms`, and rest on clocks |
| **The sum where it fits, else the maximum without an answer** | Chosen |

**Cost.** On three sites with one node each, a dealer quoted 900 for 12 s, and a site was cut off after 3.6 s. No quote was rejected.

| Cut off | Quotes per second | Later quotes |
|---|---|---|
| Another site | 0.5 and 1 | Answered, with 300 live |
| Another site | 2 and 10 | Each is answered when the next replaces it |
| The dealer's site | 0.5 to 10 | The same |

**Tests.** `ReplacedSidesTest.successiveReplacedSidesAddUp` and the three tests after it.
