# A FIX mass status showed a cancelled order as open

An independent tester (a model) found it in 0.7.0, without a fault. A dealer with 600 postings sent a mass status of type 8, and 20 cancels. In 6 of 10 answers, a status with LeavesQty 1000 followed the 150=4 of its order.

**Cause.** The venue's list was paged out from the background queue, and later reports overtook it. Likewise a TradeCaptureReportRequest could send a trade after its bust.

**Fix.** The query and its answer are one task in the session's queue of reports. A trade is left out if the session has recorded its bust.

| Option not taken | Why |
|---|---|
| Read each order from the gateway's store again | It has neither other sessions' orders nor those of a drop copy |
| Add later fills to the list | The list has no position, so it may contain them already |
| Query each overtaken request again | One that has ended has no final status, and TotNumReports has been sent |

A second tester (a model) found that the first version held a session's fills for 29.5 s while another shard had no leader. So a first query now runs without holding anything, and only its success is followed by the one that counts.

**Cost.** Two queries. The session's reports wait for the second and for the list, and about 3 s if a shard fails between the two. Its requests, and other sessions, do not wait.

**Test.** `VenueReportsTest.noStatusIsOlderThanAReportBeforeIt`. The cases of the bust and of the failed shard have no test here.
