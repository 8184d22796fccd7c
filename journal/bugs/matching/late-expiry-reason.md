# A late order expired with a reason that was not true

**Found by** the audit, which a developer (a model) ran with `--rate 1000 --seconds 50 --seed 7` on a busy host. No release has the bug.

**How it showed.** `ORDER_TAKES_LOCAL_SHARE` failed 46 times: orders expired as `NO_LOCAL_QUOTA` beside a share that could fill them, 365 to 1,077 ms
into a quota wait of 250 ms. `FILL_FOLLOWS_PRIORITY` failed 3 times as a result. The audit took one such expiry as proof that the site had applied
another site's cancel, and the site, which had not imported that cancel, rightly went on filling the posting.

**Cause.** An order whose last attempt is over 100 ms late expires without matching. That expiry always said `NO_LOCAL_QUOTA`, without a look at the
book: also when price protection had kept the order from a local share, when its quota had arrived, and when no site had anything left.

**Wrong guess.** That the match passed over an overdue posting without logging `SUSPENDED`. The posting had no suspension timeout.

**Fix** (rules version 5). A late order makes one short search that fills nothing. It expires as `NO_LOCAL_QUOTA` or `SOLD_OUT` only if the search proves that,
and otherwise as `OVERLOADED`, like a late step of a long search.

Rejected: taking the local share anyway, which is a fill after the quota wait; and a new reason, which 0.5.0's client library does not know.

**Tests.** `LateExpiryTest`. The clock fault case of `DeadlineScenarioTest` had asserted `NO_LOCAL_QUOTA` for an order whose site had imported its quota,
and now asserts `OVERLOADED`. The audit's rules are unchanged.

**Cost.** One short search per late order. No order fills more or less.
