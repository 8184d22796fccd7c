# A resend from a token that is ahead of its site got no outcome

Simulator seed 21000088 found it at 2a903330.

**Cause.** Site b forwards an amend to the posting's site, and is then cut off. The application sees the outcome at another site, and saves a token that has passed it.
A later session resumes from that token at site b, and resends the amend. Site b can repeat only `AMEND_PENDING`. When it imports the final event, the session's stream
skips it, because the token says that it was delivered. Nothing is lost or executed twice, but the resend never completes. A cancel has `CancelEnded` for this case.

**Wrong guess.** The seed's last obstacle named a lagging replica. Printing the obstacle of every check showed that the resend was the lasting one.

| Option | Problem |
|---|---|
| The gateway sends a skipped final report as a repeat | A replay starts at the token, so it misses the event if the stream is not live |
| The gateway repeats the answer again once the site has reached the token | It must bound that state, and loses it with the connection |
| The client resends at each timeout | Thousands of pending cancels would fill its window during a partition |
| **The client asks for the request's status, one request at a time** (`AmendOutcomeReader`). That query waits for the stream's position; the ordinary one waits only for what the application has seen, and did not help | Chosen, and the only one built. It costs a query for each resent amend that is pending |

**Test.** `ResendFromLaterTokenScenarioTest`. Its case with a token of site c failed before the fix.
