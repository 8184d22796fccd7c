# A FIX session with short connections was locked out

An independent tester (a model) found it before 0.6.0. A trader logged on every 25 minutes, traded and logged out within 1 s. Once its first fills were archived, every logon ended with `HISTORY_EXPIRED`.

**Cause.** The resume token was saved only at a connection's age of 1 s, 11 s and so on, and a logon that took over 1 s missed the first.

**Fix.** A Logout saves the token before it is confirmed, and the age counts from the accepted Logon.

**Test.** `ResumePointTest.aLogoutStoresATokenThatCoversTheLastReport`.

**Cost.** A Logout waits for the reports that the gateway has received, for at most 1.5 s.

**Without a Logout.** A disconnect also saves the token (`ResumePointTest.briefConnectionsWithoutALogoutAdvanceTheToken`).

**With a queued report.** At first, a disconnect that dropped a report saved nothing, because the library's token covers that report. The gateway now keeps the event ids
of the queued reports, and rewinds the token to before them (`QueuedReportTest`). This costs a queue node for each report. Only a dropped announcement of a site's loss
still keeps the old token, because no rewind would make the venue repeat it. The next connection receives it again.
