# Long searches starved an account's other sessions

**Found by** the simulator, with eleven sessions of one account: eight resent requests had no answer for 20 s.

**Cause.** An account has 32 query steps on their way from a gateway loop. A step's result submitted the same search's next step, which took the freed slot at once. Other
steps were looked at only every 5 ms, when no slot was free, and their timeout does not run while they wait for one.

**Wrong guess.** The session had resumed from a token across a retirement, but its stream had started and the leader had recognized all eight duplicates.

**Fix.** A freed slot goes to the account's oldest waiting step.

**Test.** `QuerySchedulingTest.aShortQueryOvertakesTheLongSearchesOfTheAccountsOtherSessions`.

**Cost.** A scan of the loop's steps, only while an account is at its limit.
