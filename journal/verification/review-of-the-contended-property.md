# Review of `ContendedBookRun`

The reviewer is a model that did not write it. **Verdict: its rules were right, but too weak.** They accepted three kinds of wrong engine. Each now has a rule, and 6,000 seeds pass with them.

| Gap | Why it passed | New rule |
|---|---|---|
| An older order yields to a younger one, and expires | Priority was checked only against orders that had not expired, and the rule for fills counts the younger order's fill as gone | An order expires only if, as far as its site knows, the older orders leave it nothing |
| Claims bring the quota, but the order never takes it | The last attempt takes the local shares, and so gives the right fills after 500 ms | An order that waits makes its first fill before its wait ends |
| An order gathers instead of claiming | Only the sums up to each price were compared | Such an order has one fill per posting, unless the seed has the four blocks and the small orders that can congest a book |

Three wrong engines ran 200 seeds each. A seed counts under the first rule that it breaks, in the order of the columns.

| Wrong engine | Priority | Expiry (new) | Fills | Wait (new) | One fill per posting (new) |
|---|---|---|---|---|---|
| The younger claim goes first | 55 | 53 | 20 | 23 | 0 |
| No claimed fill is ever made | 2 | 7 | 4 | 124 | 0 |
| No order claims | 14 | 12 | 1 | 0 | 8 |

The rule of priority was also wrong for equal timestamps, which it left unordered. It now puts the lower site first, as the history does. The new rule for expiries showed that, in 6 of 6,000 seeds.
Seed 257 congests its book, and is the reason for the last rule's exception.

## Still not covered by it

| Case | Covered by |
|---|---|
| The book changes while an order waits, other than by fills and one earlier reduction | `RapidQuotesTest` |
| Resting orders with different limits; orders without price protection or with a short wait | Scripted cases of `ContendedClaimTest` |
| Passing over a local share under a minimum, or once the site has parked | Nothing in a contended book |
| One transfer per interval. The rule allows two | The engine does make two: a deferred one beside a push. The manual now says so |

The set-up that it duplicated from `CentralBookRun` is now in `TestVenue`, `TestSite` and `SortedBook`. The two workloads and their rules stay apart, because they have no step in common.
