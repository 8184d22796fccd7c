# How does matching skip a blocked counterparty?

In release 0.6.0 every trader could fill every posting. A dealer-to-client venue trades by relationship, with hundreds of dealers and thousands of client
firms. The difficulty is that the engine decides from sums: each book is a tree of per-site sums, and "is this order fillable", "which peer has the quota" and
"is there a better price" are prefix sums that include every dealer.

The options below were compared by reading the code; only the chosen ones were built.

## Sums that include blocked postings

| Option | Why not, or why |
|---|---|
| Check only in the matcher | An order would queue for a blocked price, fetch quota that it cannot use, and expire as `NO_LOCAL_QUOTA`, which also tells it of the block |
| A tree per client firm, or per set of dealers | Every fill would update thousands of trees |
| Subtract the blocked postings from each sum | A walk to the order's limit, however little the order needs |
| **Treat sums as upper bounds, and walk** | Chosen. Postings with minimums had the same problem, so the walks, their limits and their tests existed |

A walk plans without the forecast's margin, so an order first looks for a blocked posting among those within its limit, if there are at most 16, and otherwise keeps the
plan by sums. That runs only when the local share is short. A request and a claim name the firm, because the peer chooses which postings to send.

## The table

Each shard has a firm per account, a row per dealer firm and a bit per pair: three dependent reads per examined posting, and none for an account without a firm.
400 dealers with 3,000 client firms take 150 KB per shard. A hash of pairs would take about 40 bytes for each instead of one bit. A dealer's bits are *exceptions* to its default,
so "only these firms" covers firms that do not exist yet. The requirement's three columns had no way to say that, hence the row for `*`.

The firm could have travelled in each order and posting instead. That adds bytes to every command and event, and resting orders would need it stored.
Without it, a gateway can know a new account before the shard does, and that account would trade as if it had no firm. So the shard counts the accounts that it knows, refuses
orders of later ones, and skips their postings.

## Concurrent changes

A counter per pair fails: after a block and an unblock at a, a concurrent block at b has the lower count and is lost, although nobody has lifted it. Halts solve this by naming the
changes that a resume ends. One change per pair would put 1.2 million into a log that is never compacted, so a change has a bit set per dealer and names the changes whose bits it replaces.
The operator's and the dealer's blocks are separate sets. With one set, the morning's reload of the file would undo every dealer's block.

Dealers now write to that log, and share the control loop with halts. So they have a rate limit, which spares a new block, and only half of the slots for running commands.

## Wrong guesses

- **The existing limit of a search is enough.** A walk that reaches its limit means "continue later", because until now it had always filled or removed something. Behind 5,120 blocked postings
  an order would have repeated that walk without end. It now expires.
- **No fill commits after a block's answer.** The checker assumed so, and one seed failed: the whole site lost power, the block was answered while a shard still had no leader, and its next
  leader then committed a fill that was stamped a second before the block was sent. That fill precedes the block in the log. A fill that no serving leader applies first is now judged by its stamp.
- **Earlier claims matter to every order.** An order yields to what older claims take. If that is a posting that it may not trade, it must not.

## Checks and speed

The simulator caught the planted bugs `shard-ignores-dealer-block`, `report-names-own-firm` and `book-shows-blocked-postings` within three seeds. A fourth, which omitted the review of resting orders
after an unblock, survived 150 s of seeds on one thread, probably because the next change of a book reviews them anyway. It was dropped, and `CounterpartyTest` covers that rule.

These are single runs of the whole command, with 400 dealer firms and 3,000 client firms, on three cold one-node sites of 64 shards that shared four CPUs with the command:

| Pairs in the file | `counterparties load` | `counterparties list` |
|---|---|---|
| 20,000 | 4.3 s | 6.3 s |
| 200,000 | 24.2 s | 9.4 s, of 220,000 |

A load takes one command for each 7,500 rows, and each waits until every shard has applied it. Of 48 variants of a small file, 30 read alike and 18 were refused with their cause; none was misread.
The CPU time of the check was not measured by itself.
