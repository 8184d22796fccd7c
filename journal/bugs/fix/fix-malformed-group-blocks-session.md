# One malformed message blocked a session's cancels

An independent tester (a model) found it in 0.5.0. After a message with `453=1.0`, no later cancel ran, and the session stayed
logged on.

**Cause.** Any failure of the parser made a message garbled. It was ignored, and so was each resend.

**Fix.** A malformed group count or data length gets a Reject at once. Any other correctly framed message that cannot be parsed
gets one at its resend. A gap without progress ends the session after 60 s.

**Wrong guess.** A negative EncodedTextLen was expected to block a session too, but it parses.

**Test.** `BlockedSessionTest`.

**Cost.** A client must serve a ResendRequest within 60 s.
