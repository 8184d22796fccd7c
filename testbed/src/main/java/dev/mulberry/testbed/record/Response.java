package dev.mulberry.testbed.record;

import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;

/**
 * One message that a client received. Instances are mutable and reused, so that recording allocates nothing. Accounts,
 * instruments and request ids are the schedule's own; fields that a kind does not use are unspecified.
 */
public final class Response {
    /** The index of an account or instrument that the schedule does not name. */
    public static final int FOREIGN = -1;

    /** The source of a response. */
    public enum Kind {
        /** An execution report. */
        REPORT,
        /** A refusal that was not logged; uses the connection, the time, {@code requestId} and {@code reason}. */
        REJECTION,
        /** A second site holds the origin log up to {@code position}. */
        CONFIRMATION,
        /** A fill read from the history after the run, from the trader's point of view. */
        HISTORY_FILL
    }

    public Kind kind = Kind.REPORT;
    public long receivedNanos;

    /** With {@link #site}, identifies the connection. */
    public int account;

    public int site;
    public int shard;
    public int origin;
    public long position;
    public long timestamp;
    public ReportType type = ReportType.NULL_VAL;
    public Reason reason = Reason.NONE;
    public boolean terminal;
    public boolean queued;
    public boolean maker;

    public int instrument;
    public long requestId;

    /** The counterparty's request for a fill, otherwise the target of an amend or cancel. */
    public long otherRequestId;

    public long price;
    public long quantity;

    /** Fills only. */
    public int counterpartyAccount;

    /** Reports other than fills only; -1 if unknown. */
    public long filledQuantity;

    /** Returns whether this report or rejection ends the wait for the request that {@code requestId} names. */
    public boolean isOutcome() {
        return kind == Kind.REJECTION || (terminal && !maker) || type == ReportType.RESTING;
    }
}
