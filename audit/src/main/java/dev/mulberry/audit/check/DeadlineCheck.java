package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.TimeInForce;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Compares the wall time of each fill with its order's quota wait and its posting's suspension timeout. */
final class DeadlineCheck {
    /** Two events can have been stamped by different clocks. */
    private static final long MAX_SKEW_NANOS = 2 * HistoryCheck.CLOCK_BOUND_NANOS;

    /** The last attempt may be 100 ms late, and the pacing of a long search adds up to 1 s. */
    private static final long MAX_ORDER_DELAY_MILLIS = 1100;

    /** The longest transit after which a heartbeat still counts from its arrival. */
    private static final long MAX_TRANSIT_MILLIS = 100;

    private record LogIndex(int origin, long index) {}

    private final ShardRecord shard;
    private final Findings findings;
    private final Map<Long, RequestTrace> tracesById;
    private final Map<LogIndex, HistoryEvent> eventsByIndex = new HashMap<>();
    private final Map<PostingId, HistoryEvent> startsByRequest = new HashMap<>();
    private final Map<Integer, HistoryEvent> lastImportsBySite = new HashMap<>();

    DeadlineCheck(ShardRecord shard, Findings findings, Map<Long, RequestTrace> tracesById) {
        this.shard = shard;
        this.findings = findings;
        this.tracesById = tracesById;
    }

    void checkFills() {
        for (HistoryEvent event : shard.history()) {
            eventsByIndex.put(
                    new LogIndex(
                            event.eventId().origin(),
                            LogPosition.getIndex(event.eventId().position())),
                    event);
        }
        for (HistoryEvent event : shard.history()) {
            if (event.type().equals("POSTED") || event.type().equals("ORDER_QUEUED")) {
                startsByRequest.put(PostingId.ofRequest(event), event);
            } else if (event.type().equals("IMPORTED")) {
                lastImportsBySite.put(event.eventId().origin(), event);
            } else if (event.isFill() && !shard.incidents().precedesUpgradeEnd(event.wallNanos())) {
                checkQuotaWait(event);
                checkSuspensionTimeout(event);
            }
        }
    }

    private void checkQuotaWait(HistoryEvent fill) {
        HistoryEvent queued = startsByRequest.get(PostingId.ofRequest(fill));
        if (queued != null && findRequest(queued) instanceof Order order && order.timeInForce() != TimeInForce.DAY) {
            verifyDelay(Rule.FILL_WITHIN_QUOTA_WAIT, queued, fill, order.quotaWaitMillis() + MAX_ORDER_DELAY_MILLIS);
        }
    }

    private void checkSuspensionTimeout(HistoryEvent fill) {
        HistoryEvent posted = startsByRequest.get(PostingId.ofFill(fill));
        HistoryEvent lastImport = lastImportsBySite.get(fill.eventId().origin());
        if (posted == null
                || lastImport == null
                || posted.eventId().origin() == fill.eventId().origin()) {
            return;
        }
        int home = posted.eventId().origin();
        HistoryEvent firstMissing =
                eventsByIndex.get(new LogIndex(home, lastImport.book().getImportedIndex(home) + 1));
        if (firstMissing != null && findRequest(posted) instanceof Post post && post.suspendAfterSilenceMillis() > 0) {
            verifyDelay(
                    Rule.FILL_WITHIN_SUSPENSION_TIMEOUT,
                    firstMissing,
                    fill,
                    post.suspendAfterSilenceMillis() + MAX_TRANSIT_MILLIS);
        }
    }

    private void verifyDelay(Rule rule, HistoryEvent start, HistoryEvent fill, long maxDelayMillis) {
        findings.verifyRule(
                rule,
                fill.wallNanos() - start.wallNanos() <= TimeUnit.MILLISECONDS.toNanos(maxDelayMillis) + MAX_SKEW_NANOS,
                () -> fill + " is more than " + maxDelayMillis + " ms after " + start);
    }

    /** Returns null for a request of the FIX gateway, which has no trace but can share its id with one. */
    private @Nullable Request findRequest(HistoryEvent event) {
        RequestTrace trace = tracesById.get(event.requestId());
        return trace != null
                        && trace.reports().stream()
                                .anyMatch(received -> received.report().accountId() == event.accountId()
                                        && received.report().requestId() == event.requestId())
                ? trace.getRequest()
                : null;
    }
}
