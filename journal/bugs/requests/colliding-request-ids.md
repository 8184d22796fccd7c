# Two processes generated the same request id

Found by an independent tester (a model). Two JVMs of one account each sent 780 requests/s, without a fault. Up to 44 of 50,000 orders
completed with the other's fill, and cancels completed as `AMENDED` while their postings stayed live.

**Cause.** `nextRequestId` was the clock in microseconds, with nothing specific to the process. The library matched a report by id and
instrument alone, and then dropped the `REQUEST_ID_REUSED` that followed.

**Fix.** A process uses one of 64 residues per account. The nodes divide those among themselves, and assign them in rotation at logon.
The process leaves its residue when a report shows an id in it that the process did not generate.
`ReportMatcher` also compares a report's type, target, side, price, quantity and site with the request, so a remaining collision ends as a rejection.

**Alternatives and mistakes.** Twelve random bits below the microseconds would still collide every two hours at the tester's rates, take ids beyond 2^53,
and break programs that read an id as a time, the FIX gateway among them. A residue that is always unique without coordination needs about 19 bits.
A random first residue was the first version; it left one in 64 pairs of new processes exposed.
The clock offset that followed a faster process is gone: two processes would raise each other's offset with every burst.

Each account first had a sequence of its own. Two accounts of one process then drew equal ids, which the audit showed; they now share one.

`Frame` was not told of the appended fields, so the library could not log on at a node of 0.5.0. The upgrade audit showed it; `SchemaVersion3Test` covers it.

**Test.** `RequestIdsTest`, `RequestIdSlotScenarioTest` and `RequestHandleTest`. The simulator demands that the matcher accepts every true answer.

**Cost.** A lock and a binary search per report. Ids lead the clock by up to 100 ms in a burst.
A process above 15,625 ids/s also uses the residues that it has not seen in use.
Two processes get one residue if a node's rotation (seven logons, with nine nodes) lies between them. They can then collide until either has received a report
of the other. If their requests also agree in all that a report shows, both get the one outcome.

## Second fix: equal requests

Ids from a clock cannot be unique for any number of processes that draw them without waiting, so a collision is now detected. The library announces the first use
of an id that it generated (`NewRequestId`), and takes no report for its answer until `RequestStarted`. The leader sends that ahead of the command's first event,
and refuses an announced duplicate as `REQUEST_ID_REUSED`.

**Alternatives.** A tag of the sender in each event would also survive faults, but adds a field to ten event types, which have no optional fields.
Refusing every announced duplicate would reject an order that a standby process had resent before its paused primary sent it. The leader therefore refuses
only a duplicate of a request that it ran itself, after the account's last unannounced one.
It first cached 1,024 unannounced ids and refused on a miss. An independent tester (a model) got `REQUEST_ID_REUSED` for an order that a standby process had filled,
after a restart, or after 8,000 cancels of another account. An application that then uses a new id trades twice.
A gateway first sent `RequestStarted` as soon as it lost a leader. Clients took that for a sign of life and stayed up to 0.6 s longer on a cut-off node, as `FailoverStallTest` showed.

**Test.** `NewRequestIdTest` and `RequestHandleTest.anEqualOrderOfAnotherProcessWithTheSameNewIdIsNoOutcome`. The simulator's clients announce every first copy.

**Cost.** 20 bytes each way per request, and three messages in schema version 4 and the feed. The library remembers at least 65,536 unsent ids per account.

**Open.** If the connection or the leader is lost between a colliding request and its answer, its next copy is a resend, and gets the other's outcome.
So does the request itself if a leader change or an unannounced request of the account lies between the two.
The log is the same whichever process's copy ran, so only that tag could tell. Answering `OUTCOME_UNKNOWN` would end every request that a failover interrupts.
A test in `ResendTest` that is expected to fail shows it.

**Failed attempt: answer unknown.** The library announced every copy of a generated id, and took no report before the node's verdict on that copy. Over simulator seeds 1 to 12, which have no colliding ids,
`OUTCOME_UNKNOWN` rose from 1,048 for 8,368 requests to 2,643 for 12,821 (one run each; the runs diverge, and their request tables are far smaller than in production).
It did not close the case either: a new leader must start an announced duplicate, because the log does not say who sent the first copy. A sender's tag in the log and in the request table would give
that verdict, until the id is evicted. That was not built: it needs the same wait after every failover, and a listener would still receive the other's report under its own id.

**Why the venue cannot assign unique ids.** `nextRequestId` returns at once, also without a connection, and its ids read as microseconds, so there are only a few residues. A process that is cut off looks like one that has exited.
If its residue is never assigned again, 64 runs of the command line lock the account out. If it is, two processes hold it.

## Attempt: a logged sender tag

`NewRequestId` got a random tag of the process, which rules version 5 logged and the request table kept in a column of its own. Inside the argument hash it would refuse the resend of a stored request, which has no tag.
Any leader refused an equal request with another tag. The library announced every copy until `RequestStarted`, and kept the reports that arrived meanwhile.

Tests of a lost connection, a leader change and an unannounced request passed, and failed without it. Seeds 44, 172 and 232 of 300 failed at first: the library merged a resend with a copy
whose report the listener already had, and never answered it. With that corrected, all 300 passed. It is not merged, because the simulator's tests had not finished in the time available.

It makes a request unknown if no leader answers its resend before its eviction or timeout. It also leaves three cases: a site on 0.5.0, a listener that matches reports by id,
and a process that restarts and resends, which sends the same bytes whether its own first copy ran or another's.

A second implementation kept the existing detection under rules version 4. It changed 41 files and passed its own tests. It is not merged either: the suites, the seeds and the checks against 0.5.0 were not run.
