# A moved FIX session read an older book

An independent tester (a model) found it in 0.5.0. A dealer repriced at a cut-off site and read the new price. After the gateway
moved, it read the old one.

**Cause.** What a session had seen was stored only with its token, every 10 s.

**Fix.** The position of each report and book is stored with its message, and a logon adds them to the token. Void positions are
removed at a retirement.

**Test.** `ResumePointTest.aMovedSessionReadsNoBookOlderThanItsLastReportOrBook`.

**Cost.** More small writes. After a move, such a session gets `NOT_CAUGHT_UP` until the heal or the retirement.
