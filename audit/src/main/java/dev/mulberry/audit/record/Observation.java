package dev.mulberry.audit.record;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Reason;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** One thing that a session sent or received. Times are the recorder's wall clock, in nanoseconds since 1970. */
public sealed interface Observation {
    static long readWallNanos() {
        return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    }

    /** The application passed {@code request} to a session at {@code site}, for the first time or as a retry. */
    record Sent(long wallNanos, int site, Request request) implements Observation {}

    /** A report arrived through {@code onReport}, or through {@code onRepeatedAnswer} if {@code repeated}. */
    record Received(long wallNanos, Report report, boolean repeated) implements Observation {
        /** Returns false for the acceptance of a cancel by a shard that may not stamp, which has no event yet. */
        public boolean isLogged() {
            return report.eventId().position() != LogPosition.START;
        }

        /** Returns whether the report answers no request, as after cancel-on-disconnect. */
        public boolean isUnsolicited() {
            return report.requestId() == 0;
        }
    }

    /** The session was told of a bust. */
    record Busted(FillBust bust) implements Observation {}

    /** Every shard concerned has committed the mass cancel {@code requestId}. */
    record MassCancelAccepted(long wallNanos, long requestId) implements Observation {}

    /** The session ended a request without a report. */
    record Rejected(long wallNanos, long requestId, Reason reason) implements Observation {}

    /** The fills of {@code origin} up to {@code position} were confirmed. */
    record Confirmed(long wallNanos, int origin, long position) implements Observation {}

    /** The session learned that the events of a retired site after {@code cutOff} are void. */
    record HistoryLost(EventId cutOff) implements Observation {}

    /** The session moved with {@code ACCEPT_OLDER_STATE}, which waives the guarantees about what it saw before. */
    record OlderStateAccepted() implements Observation {}

    /** The application closed the session, and continues from its resume token. */
    record Restarted() implements Observation {}

    /** The session logged on at a node. */
    record Connected() implements Observation {}

    /** A session with cancel-on-disconnect lost its node or was closed. */
    record Disconnected(long wallNanos) implements Observation {}

    /** A query was sent. Its answer must reflect everything that the session observed before. */
    record ReadStarted(long readId) implements Observation {}

    /** A book query was answered with the state at {@code cursor}. */
    record BookRead(long readId, Cursor cursor) implements Observation {}

    /** A status query for {@code requestId} was answered. */
    record StatusRead(long readId, long requestId, List<Report> reports) implements Observation {}
}
