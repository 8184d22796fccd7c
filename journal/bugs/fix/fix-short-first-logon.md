# A short first connection locked a FIX session out

An independent tester (a model) found it in 0.5.0. At a venue with archived history, every logon after a first connection of under
1 s ended with `HISTORY_EXPIRED`.

**Cause.** The first real token was saved after 1 s. Without it, the next logon replayed from the beginning.

**Fix.** The first Logon stores [the start of every stream](fix-first-logon-loses-fills.md).

**Test.** `ResumePointTest.aFirstLogonIsStoredWithTheStartOfEveryStream`.

**Cost.** None beyond that fix's.
