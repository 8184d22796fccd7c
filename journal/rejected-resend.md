# The resend of a filled order was reported as rejected

Found by an independent tester (a model). An order ended as `OUTCOME_UNKNOWN`. Its resend timed out unsent, and was reported as rejected, although 100 had filled.

**Cause.** The session forgot a request when it ended, so each resend counted as a first copy.

**Fix.** `ResendDetector` turns an unlogged rejection into `OUTCOME_UNKNOWN` if the id ran or may have run in this session, is a clock id
from before the session, or is another id sent within one request timeout of resuming from a token.

**Alternatives and mistakes.** An exact set of all sent ids grows without bound. Retrying such a request, as after a lost connection, would place new orders up to 30 s late.

**Test.** `ResendTest`. The simulator's `RequestChecker` no longer excuses the rejection of a repeat.

**Cost.** Some true rejections are reported as unknown: of an id below 64 later ones that ran, and of an application's own ids just after a restart.
A new session still cannot recognize a counter id that is resent without a token, or later than that.
