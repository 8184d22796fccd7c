# Each mass cancel cancelled an evicted request at all sites again

**Found.** Simulator seed 9,000,903 missed the 20 s progress limit: a follower could not copy a history that kept growing. No client
had sent anything new for 20 s.

**Cause.** After a long outage, clients resent hundreds of mass cancels, and each copy named the same unanswered requests. A tombstone
makes the second name free. But a request that the shard has evicted gets no tombstone, since it may have run. So as soon as one
cancel of it was final, the next name began another: `CANCEL_PENDING`, `TARGET_CHECKED` and `CANCELLED`, up to 105 times for one target.
Every answer was right. A real shard evicts a request after 20 s and 8,192 later ones.

**Fix.** The request table records that the withdrawal of an evicted request was sent. The request still counts as evicted. One final
cancel suffices, as it does for a tombstone, because no site runs the target afterwards.

With the change applied from the seed's heal, the `CANCEL_PENDING` events of the next 21 s fell from 17,591 to 858.

**Second cause.** The seed then missed the limit in another way. The names were still sent, once for each pair of a mass cancel and a
request, and again on each new connection. One gateway had queued 67,000 commands of one account. The simulator's window of 32
commands drained them at about 3,000 a second, and meanwhile the account's resent order was refused as `OVERLOADED` 248 times. A real window
has 4,096 commands.

**Second fix.** `SentNames` writes a name once per connection and scope. A node reports a refused name only to the copy that it preceded, so the library
keeps the dependency: if the copy with the names is refused, or is still unanswered when a later one is accepted, that one goes out again with the names.
No message changed, so it also works at a site of release 0.6.0. In the test, 100 mass cancels write 2 names instead of 200.

| Rejected | Why |
|---|---|
| Hold later mass cancels until the first is accepted | They would follow the session's new postings, and end them |
| Share names across scopes | A mass cancel of one instrument is answered before one of all shards, so its acceptance would usually cost a second copy with all names |
| Fail later mass cancels in the gateway | Older nodes do not, and the library would need both rules |

The library still *visits* each pair of a mass cancel and a request, in memory.

**Test.** `WithdrawalLimitTest.laterMassCancelsDoNotCancelAnEvictedTargetAgain`, and four tests in the library's `WithdrawalTest`.
