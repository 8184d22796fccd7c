package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the reason of each refusal, and the type and fields of each report of an order, against
 * docs/integrating/protocol.md. The recorder's requests are all permitted, and valid but for the risk rules.
 */
final class ReasonCheck {
    private final ShardRecord shard;
    private final Set<Integer> haltedInstrumentIds;
    private final Findings findings;
    private final Set<Long> cancelTargetIds = new HashSet<>();
    private final Set<Integer> massCancelledInstrumentIds = new HashSet<>();
    private final Set<Long> retiredSitePostingIds = new HashSet<>();
    private final Map<Long, List<RequestTrace>> quantityAmendsByTargetId = new HashMap<>();
    private final Closes closes;

    ReasonCheck(ShardRecord shard, Set<Integer> haltedInstrumentIds, Closes closes, Findings findings) {
        this.shard = shard;
        this.haltedInstrumentIds = haltedInstrumentIds;
        this.findings = findings;
        this.closes = closes;
    }

    void checkReasons(Collection<RequestTrace> traces) {
        for (RequestTrace trace : traces) {
            if (trace.getRequest() instanceof Cancel cancel) {
                cancelTargetIds.add(cancel.targetRequestId());
            } else if (trace.getRequest() instanceof MassCancel massCancel) {
                massCancelledInstrumentIds.add(getInstrumentId(massCancel));
            } else if (trace.getRequest() instanceof Post post && wasSentToRetiredSite(trace)) {
                retiredSitePostingIds.add(post.requestId());
            } else if (trace.getRequest() instanceof Amend amend && amend.quantity() != Protocol.UNCHANGED) {
                quantityAmendsByTargetId
                        .computeIfAbsent(amend.targetRequestId(), _ -> new ArrayList<>())
                        .add(trace);
            }
        }
        traces.forEach(this::checkTrace);
    }

    private void checkTrace(RequestTrace trace) {
        trace.rejections()
                .forEach(rejected ->
                        checkRefusal(trace, rejected.reason(), closes.mayHaveHaltedBy(rejected.wallNanos())));
        for (Received answer : trace.getAnswers()) {
            Report report = answer.report();
            if (report.type() == ReportType.REJECTED) {
                checkRefusal(trace, report.reason(), closes.isVenueHaltedAt(report) || shard.isVoid(report.eventId()));
            } else if (trace.getRequest() instanceof Order order && !shard.isVoid(report.eventId())) {
                findings.verifyRule(
                        Rule.ORDER_REPORT_IS_WELL_FORMED,
                        hasFieldsOfOrder(report, order) && hasValidType(report, order, trace),
                        () -> report + " answers " + trace);
            }
        }
    }

    private void checkRefusal(RequestTrace trace, Reason reason, boolean mayBeVenueHalted) {
        Request request = trace.getRequest();
        boolean isPossible = switch (reason) {
            case HALTED ->
                !(request instanceof Amend)
                        && (mayBeVenueHalted || haltedInstrumentIds.contains(getInstrumentId(request)));
            case UNKNOWN_TARGET, STALE_AMEND -> request instanceof Amend;
            case TARGET_CLOSED ->
                request instanceof Amend
                        || cancelTargetIds.contains(request.requestId())
                        || massCancelledInstrumentIds.contains(getInstrumentId(request))
                        || massCancelledInstrumentIds.contains(Protocol.ALL_INSTRUMENTS);
            case SITE_RETIRED -> wasSentToRetiredSite(trace) || undoesReductionOfRetiredHome(trace);
            case PRICE_OUT_OF_BAND, ORDER_VALUE_LIMIT, INVALID_QUANTITY ->
                RiskCheck.mayBreakRule(shard.incidents().controls(), request, reason);
            // These have rules of their own.
            case RATE_LIMIT, QUANTITY_LIMIT, HISTORY_LOST -> true;
            case REQUEST_EXPIRED -> shard.incidents().expiryWallNanosById().containsKey(request.requestId());
            // These describe a node's state at one moment, which the record does not show.
            case OVERLOADED,
                    DISK_FULL,
                    UNAVAILABLE,
                    CLOCK_UNSYNCHRONIZED,
                    NOT_CAUGHT_UP,
                    OUTCOME_UNKNOWN,
                    UNKNOWN_INSTRUMENT -> true;
            default -> false;
        };
        findings.verifyRule(Rule.REFUSAL_REASON_IS_POSSIBLE, isPossible, () -> reason + " answers " + trace);
    }

    private boolean wasSentToRetiredSite(RequestTrace trace) {
        return trace.copies().stream().anyMatch(copy -> shard.wasRetired(copy.site()));
    }

    /** A retired home's successor rejects a forwarded amend whose quantity exceeds that of a pending reduction. */
    private boolean undoesReductionOfRetiredHome(RequestTrace trace) {
        if (!(trace.getRequest() instanceof Amend amend)
                || !retiredSitePostingIds.contains(amend.targetRequestId())
                || trace.getAnswers().isEmpty()) {
            return false;
        }
        Received rejection = trace.getAnswers().getLast();
        return quantityAmendsByTargetId.getOrDefault(amend.targetRequestId(), List.of()).stream()
                .anyMatch(other ->
                        ((Amend) other.getRequest()).quantity() < amend.quantity() && isPendingAt(other, rejection));
    }

    private boolean isPendingAt(RequestTrace trace, Received other) {
        return trace.getFirstCopy().wallNanos() <= other.wallNanos()
                && trace.getAnswers().stream()
                        .map(Received::report)
                        .noneMatch(report -> report.terminal()
                                && !shard.isVoid(report.eventId())
                                && report.timestamp() < other.report().timestamp());
    }

    /** The survivor that expires a retired site's order may know the price of a fill instead of the limit. */
    private static boolean hasFieldsOfOrder(Report report, Order order) {
        return report.side() == order.side()
                && report.instrumentId() == order.instrument().id()
                && report.filledQuantity() + report.remainingQuantity() == order.quantity()
                && (report.isFill() || report.price() == order.price() || report.reason() == Reason.SITE_RETIRED)
                && report.terminal() == (report.type() == ReportType.EXPIRED || report.remainingQuantity() == 0);
    }

    private boolean hasValidType(Report report, Order order, RequestTrace trace) {
        boolean isDayOrder = order.timeInForce() == TimeInForce.DAY;
        return switch (report.type()) {
            case FILL, QUEUED -> report.reason() == Reason.NONE;
            case RESTING -> isDayOrder && report.reason() == Reason.NONE;
            case EXPIRED ->
                switch (report.reason()) {
                    case SOLD_OUT, NO_LOCAL_QUOTA, OVERLOADED -> !isDayOrder;
                    case HALTED ->
                        closes.findNextClose(trace.getAnswers().getFirst().report())
                                        .filter(close -> close.timestamp() < report.timestamp())
                                        .isPresent()
                                || closes.precedesRepeatedNumber(
                                        trace.getAnswers().getFirst().report())
                                || (!isDayOrder
                                        && (closes.isVenueHaltedAt(report)
                                                || haltedInstrumentIds.contains(report.instrumentId())));
                    case SITE_RETIRED -> shard.wasRetired(trace.getFirstCopy().site());
                    case DAILY_VALUE_LIMIT -> shard.incidents().controls().hasDailyLimit(report.accountId());
                    case QUANTITY_LIMIT -> RequestCheck.getMinQuantity(order) > 1;
                    default -> false;
                };
            default -> false;
        };
    }

    static int getInstrumentId(Request request) {
        Instrument instrument = switch (request) {
            case Order order -> order.instrument();
            case Post post -> post.instrument();
            case Amend amend -> amend.instrument();
            case Cancel cancel -> cancel.instrument();
            case MassCancel massCancel -> massCancel.instrument();
        };
        return instrument == null ? Protocol.ALL_INSTRUMENTS : instrument.id();
    }
}
