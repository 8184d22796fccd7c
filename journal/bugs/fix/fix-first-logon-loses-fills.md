# A FIX session lost the fills after its first logon

An independent tester (a model) found it in 0.5.0. A drop copy whose first logon reached an isolated node never received the fills
made until the heal.

**Cause.** The Logon was accepted although no report stream had a start, and the streams later started at the heal.

**Fix.** A Logon waits for the start of every stream, and is refused after 8 s. The start is stored in the Logon's transaction.

The session's current token would not do, because it covers the reports of early shards that still wait behind the Logon. It is
rewound over those.

**Test.** `ResumePointTest.aFirstLogonIsStoredWithTheStartOfEveryStream`, `UndeliveredEventsTest`.

**Cost.** A new session cannot log on while a shard has no leader.
