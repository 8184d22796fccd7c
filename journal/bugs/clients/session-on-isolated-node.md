# Sessions stayed on a node that was cut off from its site

**Found by.** An independent tester (a model).

**Symptom.** A dealer without an open request received no fills, new sessions could not trade, and 6 of 16 `halt` commands timed out, while
two nodes were healthy.

**Cause.** An isolated node withheld its heartbeat echo only from sessions with requests at that node. Report streams, queries, operator
commands and orders that the client still held did not count.

**Fix.** It withholds the echo from every session. Without a request, the echo follows after at most 3 s, so that a site without leaders
causes no endless reconnections and still answers `status`.

A first attempt withheld the echo from standby connections too. `CancelDelayTest` then failed with 5.2 s: a client whose two nodes were
both cut off waited 3 s before it tried a third. A trader's or dealer's standby is therefore still echoed.

**Test.** `IsolatedNodeScenarioTest`. `AccessControlTest.stopsNoLoopOnFuzzedMessagesOfAnyKind` demanded an immediate echo from a node that
hears no leader. It now demands a query's answer in the same time, and the echo after the delay.

**Cost.** A heartbeat at a quiet node waits for one probe of the leaders.
