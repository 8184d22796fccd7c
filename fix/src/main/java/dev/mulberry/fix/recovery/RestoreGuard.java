package dev.mulberry.fix.recovery;

import dev.mulberry.fix.store.SessionProperties;
import java.util.concurrent.TimeUnit;

/**
 * Decides which reports need PossResend. Unless a Logon continues exactly at the stored sequence number, the client may
 * have received reports that this directory has no record of: from another gateway, or before a restore.
 */
public final class RestoreGuard {
    private static final String UNCERTAIN_UNTIL_MILLIS = "uncertain_until_millis";
    private static final String LAST_EARLIER_REQUEST_ID = "last_earlier_request_id";

    /** The session's requests that this directory has recorded. */
    public interface RequestLog {
        long getLastRequestId();

        boolean containsRequest(long requestId);
    }

    private final SessionProperties properties;
    private final RequestLog requests;

    public RestoreGuard(SessionProperties properties, RequestLog requests) {
        this.properties = properties;
        this.requests = requests;
    }

    /** Records a Logon that does not continue exactly at the stored sequence number. */
    public void recordDiscontinuity(long logonMillis) {
        properties.writeNumber(UNCERTAIN_UNTIL_MILLIS, logonMillis + ReportCursor.CLOCK_MARGIN_MILLIS);
        properties.writeNumber(LAST_EARLIER_REQUEST_ID, requests.getLastRequestId());
    }

    /** Returns whether the client may have received the report of {@code requestId} that has {@code timestamp}. */
    public boolean mayHaveBeenReported(long timestamp, long requestId) {
        return TimeUnit.NANOSECONDS.toMillis(timestamp) < properties.readNumber(UNCERTAIN_UNTIL_MILLIS, 0)
                && (requestId <= properties.readNumber(LAST_EARLIER_REQUEST_ID, 0)
                        || !requests.containsRequest(requestId));
    }
}
