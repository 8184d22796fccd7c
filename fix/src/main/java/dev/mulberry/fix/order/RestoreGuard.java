package dev.mulberry.fix.order;

import dev.mulberry.client.model.Report;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.ReportType;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;

/**
 * Knows what one session may have done that its directory lacks. A backup looks like the directory of a killed gateway, so after each
 * start the session has an uncertain period, unless its client has sent nothing since the stored state.
 */
public final class RestoreGuard {
    private static final String GATEWAY_START_MILLIS = "gateway_start_millis";
    private static final String UNCERTAIN_UNTIL_MILLIS = "uncertain_until_millis";
    private static final String UNRECORDED_UNTIL_MILLIS = "unrecorded_until_millis";
    private static final String SITE = "site";
    private static final String SITE_CHANGE_MILLIS = "site_change_millis";
    private static final String LAST_EARLIER_REQUEST_ID = "last_earlier_request_id";
    private static final String LAST_UNREPEATABLE_REQUEST_ID = "last_unrepeatable_request_id";
    private static final String UNKNOWN_ORDER_PREFIX = "unknown_order_millis_";

    private static final Set<ReportType> ORDER_REPORT_TYPES = Set.of(
            ReportType.POSTED,
            ReportType.QUEUED,
            ReportType.RESTING,
            ReportType.FILL,
            ReportType.AMEND_PENDING,
            ReportType.AMENDED);

    private final SessionProperties properties;
    private final OrderStore orders;

    public RestoreGuard(SessionProperties properties, OrderStore orders) {
        this.properties = properties;
        this.orders = orders;
    }

    /** Starts an uncertain period, unless the session has logged on since the start or this Logon {@code continuesExactly}. */
    public void recordLogon(long gatewayStartMillis, boolean continuesExactly) {
        if (!continuesExactly && properties.readNumber(GATEWAY_START_MILLIS, 0) != gatewayStartMillis) {
            properties.writeNumber(UNCERTAIN_UNTIL_MILLIS, gatewayStartMillis + ReportCursor.CLOCK_MARGIN_MILLIS);
            properties.writeNumber(LAST_EARLIER_REQUEST_ID, orders.getLastRequestId());
        }
        properties.writeNumber(GATEWAY_START_MILLIS, gatewayStartMillis);
    }

    /**
     * Call before {@link #recordLogon}. A client resets after a restore, so it may already have been told that the venue refused a
     * request that the directory shows as unanswered.
     */
    public void recordReset(long gatewayStartMillis) {
        if (properties.readNumber(GATEWAY_START_MILLIS, 0) != gatewayStartMillis) {
            properties.writeNumber(LAST_UNREPEATABLE_REQUEST_ID, orders.getLastRequestId());
        }
    }

    long getLastUnrepeatableId() {
        return properties.readNumber(LAST_UNREPEATABLE_REQUEST_ID, 0);
    }

    /** Records that the directory lacked the session, which may have traded until now through another gateway, at any site. */
    public void recordFirstLogon() {
        long logonMillis = System.currentTimeMillis();
        properties.writeNumber(UNRECORDED_UNTIL_MILLIS, logonMillis + ReportCursor.CLOCK_MARGIN_MILLIS);
        properties.writeNumber(SITE_CHANGE_MILLIS, logonMillis);
    }

    /** A session without a stored site counts as moved. */
    public void recordSite(long gatewayStartMillis, int site) {
        if (properties.readNumber(SITE, -1) != site) {
            properties.writeNumber(SITE, site);
            properties.writeNumber(
                    SITE_CHANGE_MILLIS, Math.max(gatewayStartMillis, properties.readNumber(SITE_CHANGE_MILLIS, 0)));
        }
    }

    /** Returns the timestamp up to which the session may have traded at another site, or 0. */
    long getSiteChangeTimestamp() {
        return TimeUnit.MILLISECONDS.toNanos(properties.readNumber(SITE_CHANGE_MILLIS, 0));
    }

    /** Returns whether the ClOrdID of an order from before the session's first logon in this directory would still be remembered. */
    boolean isRecentSession() {
        return measureAgeMillis(UNRECORDED_UNTIL_MILLIS) < OrderStore.RETENTION.toMillis();
    }

    /** Returns whether the session may have placed this order before its first logon in this directory. */
    boolean mayPrecedeFirstLogon(long timestamp, long requestId) {
        return TimeUnit.NANOSECONDS.toMillis(timestamp) < properties.readNumber(UNRECORDED_UNTIL_MILLIS, 0)
                && orders.findRequest(requestId).isEmpty();
    }

    /** Returns whether a run that the directory lacks may have told the client of this report. */
    boolean mayHaveBeenReported(long timestamp, long requestId) {
        return isUncertain(timestamp)
                && (requestId <= properties.readNumber(LAST_EARLIER_REQUEST_ID, 0)
                        || isUnknownOrder(timestamp, requestId));
    }

    boolean isUncertain(long timestamp) {
        return TimeUnit.NANOSECONDS.toMillis(timestamp) < properties.readNumber(UNCERTAIN_UNTIL_MILLIS, 0);
    }

    /** Returns whether a run that the directory lacks may have placed this order. It can also be another session's. */
    boolean isUnknownOrder(long timestamp, long requestId) {
        return isUncertain(timestamp) && orders.findRequest(requestId).isEmpty();
    }

    void recordReport(Report report) {
        boolean showsOrder = ORDER_REPORT_TYPES.contains(report.type()) && !(report.isFill() && report.maker());
        if (showsOrder && isUnknownOrder(report.timestamp(), report.requestId())) {
            properties.writeNumber(UNKNOWN_ORDER_PREFIX + report.instrumentId(), System.currentTimeMillis());
        }
    }

    /** Returns whether a recorded report has shown an unknown order whose ClOrdID would still be remembered. */
    boolean hasUnknownOrder(Instrument instrument) {
        return measureAgeMillis(UNKNOWN_ORDER_PREFIX + instrument.id()) < OrderStore.RETENTION.toMillis();
    }

    /** Returns whether the first copy of {@code message} may be from the uncertain period. */
    boolean mayRepeatUncertainMessage(InboundMessage message) {
        long ageMillis = Math.min(measureAgeMillis(UNCERTAIN_UNTIL_MILLIS), measureAgeMillis(UNRECORDED_UNTIL_MILLIS));
        return message.getHeader().isFlagSet(PossResend.FIELD)
                ? ageMillis < OrderStore.RETENTION.toMillis()
                : message.getHeader().isFlagSet(PossDupFlag.FIELD)
                        && ageMillis
                                < VenueRequests.MAX_RESEND_AGE
                                        .plus(message.computeResendDelay())
                                        .toMillis();
    }

    private long measureAgeMillis(String propertyName) {
        return System.currentTimeMillis() - properties.readNumber(propertyName, 0);
    }
}
