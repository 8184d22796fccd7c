# A reset of FIX sequence numbers discarded reports that the client had not received

An independent tester (a model) found it in 0.7.0. A drop copy that booked 200 reports per second was behind at `--daily-reset`. It read its connection to the end, logged on with MsgSeqNum 1, and never got
6,872 of 30,000 fills. It saw no gap.

**Cause.** A report counted as delivered once it had a sequence number. Up to 2 MiB of them waited in the channel, the close dropped those, and the reset deleted the stored copies.
The same held for a slow client's own Logout, a gateway's stop, a dead client or link, and ResetSeqNumFlag.

**Fix.** The store keeps the key of the first message that the client has not acknowledged. A Heartbeat that answers one of the gateway's TestRequests advances it (`DeliveryProbes`). A reset keeps
the messages from that key on, and they are copied into the new numbers with PossResend, at the client's pace and ahead of new reports. A stored cursor continues that after a disconnection
or a restart. A copy of a copy had PossResend twice, which is fixed too.

| Option | Judgement |
|---|---|
| Close only once the channel is flushed | By reading: it covers neither a stop of the gateway nor a dead client. A Heartbeat that arrives after the close resets the connection, which drops the kernel's buffer |
| Copy what was never written to the socket | No duplicates, but the kernel and a TLS proxy hold megabytes that the client may never read |
| Copy only at a daily reset, and let ResetSeqNumFlag discard | The standard allows it, but an engine that resets at every Logon could not even see its loss |
| **Copy what no answered TestRequest covers, at every reset** | Chosen, and the only one built |

The first version probed only every 5 s. The copies then accumulated over short connections that each began with a reset, so a probe now follows them at once.
It also kept reporting while it awaited the last answer, so under load sessions that kept up got a few copies. The reports now end before that probe.

A second tester (a model) broke the first version in three ways. One key served as the start and the cursor, so a reset during the copying sent the rest before the copies of the first part, and 618 of 3,000 cancelled orders
ended as open. A reset now rewinds the cursor. And what 0.7.0 had stored counted as acknowledged, to spare clients a day of copies, so the first reset after an upgrade still lost fills. It now counts as unacknowledged.
Lastly, the copy of a quote's rejection seemed to answer a new quote with the same QuoteID, so answers that name only a QuoteID or a MsgSeqNum are no longer copied.

**Cost.** A TestRequest per 5 s of activity. The answer to a Logout, and the daily Logout, wait a round trip if a report is unacknowledged, or 1.5 s for a client that does not answer. After an abrupt end
and a reset, a client gets marked copies of about its last 5 s. One that never answers a TestRequest gets all its reports again at each reset. The store's version is 6, so
earlier gateways refuse it. If a session's first Logon after the upgrade resets, it gets all reports since its previous reset once more.

**Tests.** `UnacknowledgedMessagesTest`, and `TradingDayTest` on real connections.
