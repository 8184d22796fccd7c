# A FIX gateway on a backup of its directory repeated fills and orders

An independent tester (a model) found it before 0.6.0. The restored gateway reported the fills since the backup again, without
PossResend. It also placed the resend of an order that it had placed after the backup.

**Cause.** The gateway took its directory for complete.

**Fix.** After a start, a session is certain only if its first Logon has exactly the expected MsgSeqNum. Otherwise:

- Reports that are stamped before that start carry PossResend, unless their request is new. The gateway's clock is unchecked, so 121 s are added.
- A resent order, replace or quote with an unknown id is refused as `OUTCOME_UNKNOWN` if the venue holds an order of the account on
  that instrument, from that period, which the directory lacks. Requests overtake the replay, so the gateway reads the history for it.

**Why the start is not refused.** Run 1: a gateway is killed, a posting fills, and the gateway restarts. Run 2: a copy is taken at that kill,
the original restarts and reports the fill, and the copy starts. The directory, the venue's history and a Logon with a reset are equal
in both, so only an answer that is right in both is possible. An order after the backup likewise looks like one of another session.

**Wrong guess.** The first review concluded from this that nothing could be done.

**Rejected.** A marker request at each logon would put the gateway's bookkeeping into every account's history, and miss a copy that
is taken while the gateway runs. A drop copy could not send one.

**Test.** `RestoredDirectoryTest`.

**Cost.** After an ordinary restart, some first reports carry PossResend, and a resent order waits for one history query. If another session of
the account has traded that instrument around the restart, that order is refused. A backup still lacks the later ClOrdIDs and postings.

## A directory without the session

A reviewer (a model) suspected that an empty directory, or a backup from before a session's first logon, still placed a resent order twice. A test confirmed it.

**Cause.** A new session counted as certain, and its search began at its first logon.

**Fix.** For 7 days after the start that first saw the session, a resend with an unknown id also reads the account's oldest retained order on its instrument.
If that may precede the first logon, the resend is refused as `OUTCOME_UNKNOWN`. Reports need no PossResend, because a new session's stream starts at the present.

**Test.** `RestoredDirectoryTest.aDirectoryWithoutTheSessionPlacesAResentOrderOnlyIfItCannotHaveRun`.

**Cost.** One more history query. An account that is new to the gateway gets that refusal for resends on the instruments that it has traded before.

## Four gaps in the check

An independent tester (a model) found them.

| Case | Cause | Fix |
|---|---|---|
| A backup started at another site during a cut, and a resent order filled at both | "Not found" was read from a history that lacked the old site | A new or moved session's search first needs a frontier after the gateway's start, within 2 s |
| The resend of a filled order was rejected as stale | Its age was checked first | The check for a first copy precedes all others, and covers a PossDup by its OrigSendingTime |
| A resent replace got `TARGET_CLOSED` while its replacement was live | Its target was checked first | The same |
| A dealer's resent replace ran again | Amends did not count as unknown orders | They do |

**Test.** `RestoredDirectoryTest.aResentReplaceAndAResendAtAnotherSiteAreUnknown`.

**Cost.** A new or moved session's resends with unknown ids are refused while a site is cut off, unless the shard's frontier has passed the start. An idle shard logs one marker for the check.

## A standby gateway, and a reprice

An independent tester (a model) found both.

| Case | Cause | Fix |
|---|---|---|
| A session moved to a gateway that had run for over two minutes, and its resent order filled again | A new session's unrecorded period ended with the gateway's start | It ends with the session's first logon, which the frontier must pass too |
| A quote's resent reprice overtook a long replay, and was sent to the venue again | The history search ignored `REPRICED` | It counts |

**Tests.** `UnknownOrderCheckTest`. The test of the previous section passed without the fix for amends, because its session had also moved. `RestoredDirectoryTest.aResentReplaceIsUnknownAfterAnAmendThatTheDirectoryLacks` does not.

**Cost.** The refusals of a new session now also apply at a gateway that has run for long.
