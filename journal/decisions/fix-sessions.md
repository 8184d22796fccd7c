# The FIX session layer, and sessions that share one thread

## Problem

Release 0.4.0 ran QuickFIX/J's `Session` on the gateway's event loop. Used as a desk would use it, it had these faults:

| Fault | Cause |
|---|---|
| A refused Logon ended the live connection and discarded its sent messages | `Session` applies ResetSeqNumFlag before it checks SendingTime, and we had to evict the old connection to create it |
| A Logout after a gap was answered at once, so a lost cancel was never resent | `Session` does not check the sequence number of a Logout |
| A ResendRequest past the last message got an invalid gap fill | `Session` does not check BeginSeqNo |
| 50 mass status requests over 100,000 postings stopped every session for 10 s or more, and ended in an OutOfMemoryError | One step listed and reported all orders. So did a mass cancel, a logon and a resend |

## Options for the session layer

| Option | Why not |
|---|---|
| Check each message before `Session` sees it, and try each Logon on a scratch store | It adds a second state machine around the first, and a resend would still be one step that holds all its messages |
| **Our own state machine, with QuickFIX/J's parser and dictionary** | Chosen |

`LogonRequest` finds every reason for a refusal without writing, so accepting a Logon cannot fail halfway. `SessionLayerTest` has the
specification's cases for an acceptor. We depart from them in four places:

- An unknown account or a wrong TargetCompID gets a Logout with the cause, not silence. The specification's concern is the sequence
  number that this would use up, and ours is sent outside the session.
- After its own Logout the gateway closes at once. It sends one only for an error.
- A missing conditionally required field gets the application's rejection, such as 150=8, which an order system can match to its order.
- If the venue is unavailable, the connection ends with the message unconsumed. A BusinessMessageReject could drop a mass cancel.

## Bounded work and memory

All work over a session's rows is a `PagedTask` of 32 rows a page, and a page ends its queue's turn. A crash can now fall between two
pages, so each task is either repeatable or keeps its request open until its last page. In the case above, another session's orders
now took 10 to 20 ms, on a host with a load average near 30.

Every queue and output buffer is charged to one budget. The first design evicted whichever connection grew beyond an equal share
while the budget was exceeded. On paper that already failed: stalled connections that stop growing keep the total high, and
the next healthy burst is evicted. The largest holder is evicted instead.

The DNS stall was in the client library, where Netty resolves names on the event loop. Netty's own DNS client was not used, because
it would bypass the host's resolver configuration. The JDK's lookup now runs on another thread.

## Quotes

A size replaces the side's posting by a cancel and a post. An amend to "filled plus size" would be one event instead of two, but the
gateway does not know the fills in flight, and a posting that sells out meanwhile cannot be raised. A price without a size is an
amend, so it moves no quota and never offers again what has been sold. Cancelling all quotes is the venue's mass cancel, because that
stops fills at once, where 120,000 single cancels would take seconds.

## What went wrong

- A stock QuickFIX/J 2.3.1 client logged on 0 of 4 times over TLS 1.3, and 4 of 4 over TLS 1.2. Its MINA 2.1.4 stops decrypting after a
  session ticket, and BoringSSL sends tickets in the same write as the first answer. Setting the context's ticket count to 0 changed
  nothing. Netty clears `SSL_OP_NO_TICKET` on each engine that allows TLS 1.3, so we set it on the engine afterwards.
- The stock dictionary declares MassCancelRejectReason a single character and lists 99 for "other". We leave the field out for such causes.
- MarketDepth 0 was first mapped to the largest depth that the wire format holds, which the node refuses.
