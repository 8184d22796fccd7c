# FIX cancels that never ran

An independent tester (a model) found both cases in 0.6.0.

## An oversized message blocked its session

A MassQuote of 100 entries, the documented maximum, has 10,396 bytes with ISINs and prices in 256ths. The limit was 9,999. The gateway logged out without
using up the sequence number, so QuickFIX C++ resent the message after each of 31 logons in 30 s. The cancel behind it never ran, and each logon restarted
the venue's cancel-on-disconnect timer.

**Fix.** The limit is 64 KiB, which leaves 650 bytes per entry. The decoder keeps that much of a longer message, discards the rest as it arrives while it sums the
checksum, and the session rejects the message in sequence. A Logon keeps the old limit, because its sender is not authenticated. A failed symbol lookup had the same
loop, and now rejects its message too, unless that is a mass cancel.

A larger limit alone would only move the loop. A client can also fail for causes that the gateway cannot consume, such as a wrong checksum. So `DisconnectTimer` counts
across connections, and the gateway sends a mass cancel itself if none has processed a message after its Logon.

Two gaps of the first version showed in a second reading. It sent that mass cancel after the logon's recovery, which a connection can end before. And a connection that closed
before its Logon was answered restarted the venue's timer without counting as a failure.

**Rejected.** Opening the venue session without cancel-on-disconnect until the client has proved itself would need a second logon, since the option is part of it. A TestRequest after each Logon
would prove an idle client, but would cancel the postings of one that answers late. An idle connection without a gap counts as working instead.

## A closing connection discarded its input

A dealer sent 500 cancels and closed. In 8 of 9 trials, 71 to 372 postings stayed live, because the close overtook the input queue.

**Fix.** A close, a TLS error and an eviction are steps of that queue, and then wait for the venue's acknowledgements. A failed write no longer closes the socket, which
could still hold cancels. The session stays taken meanwhile, so its next Logon waits instead of being dropped as a duplicate.

**Cost.** A closing connection can last 5 s. With cancel-on-disconnect its venue session still ends after 500 ms, so that a hung disk cannot postpone that.

**Tests.** `CancelDeliveryTest`, `UnusualMessageTest`, `FixFrameDecoderTest` and `DisconnectTimerTest`.
