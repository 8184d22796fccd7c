# Queries were not retried

**Found by.** An independent tester (a model).

**Symptom.** `getBook` and `cancelAndResolve` failed with `UNAVAILABLE` after 2 s, although the request timeout is 30 s.

**Cause.** The session failed a query at any refusal.

**Fix.** It repeats a read every 100 ms after `UNAVAILABLE`, and once after `HISTORY_LOST`. `OVERLOADED` still fails at once, because it
names a limit of the account.

**Test.** `QueryLifecycleTest`.

**Cost.** A read of a shard without a leader fails later.
