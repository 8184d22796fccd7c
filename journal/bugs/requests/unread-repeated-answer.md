# A repeat's answer "could not be read"

Found by an independent tester (a model), as 13 repeats with `OUTCOME_UNKNOWN` in runs with faults. That answer is true, but gave up early.

**Cause.** The gateway read the first answer as a query, which fails after 5 s without a leader. The tester's records do not show whether all 13 had this cause.

**Fix.** The read of a posting's, amend's or order's answer is retried after that timeout, while its session lasts.

**Test.** `RepeatedAnswerTest`.

**Cost.** None. An answer that is archived or damaged, or exceeds the account's limit of queries, is still unknown.
