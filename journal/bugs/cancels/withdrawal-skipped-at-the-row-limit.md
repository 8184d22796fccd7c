# A mass cancel missed its session's order while many cancels were pending

**Found by.** The simulator.

**Symptom.** In seed 931,234 on fce791d, a session sent an order to site c, moved to b and sent a mass cancel there. Site b logged no cancel
of that order, which then started at c.

**Cause.** A shard skipped the withdrawal of a request that may be at another site once it had `maxLiveRows` pending requests: 2,097,152, or
as few as 256 in the simulator. Cancels of unknown targets fill that table during a cut. Raising the bound shifts the seed, which shows that
it reached the bound; the test shows the rest.

**Fix.** Withdrawals may use twice that bound. Beyond it they are refused, and the mass cancel runs but gets `OUTCOME_UNKNOWN`, which the library retries.

That exposed a wider fault. A client sends its withdrawals before the mass cancel, and the gateway tied a withdrawal only to a mass cancel that it already had. So a
withdrawal that was refused for a nearly full disk or a memory limit was dropped, and the mass cancel accepted. The next copy of the mass cancel now inherits its withdrawals' outcome.

**Tests.** `WithdrawalLimitTest` and `CancelRefusalTest.massCancelIsNotAcceptedUntilItsWithdrawalIs`.

**Cost.** Rules version 5. The table can grow to twice its size.
