package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.TimeInForce;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares the time of each fill, within the bounds of {@link EventTimes}, with its order's quota wait and its
 * posting's suspension timeout, and that of each first event with its expiry.
 */
final class DeadlineCheck {
    /** The last attempt of an order may be this late. */
    private static final long MAX_TIMER_DELAY_MILLIS = 100;

    /** The delay that the pacing of long searches can add. */
    private static final long MAX_PACING_DELAY_MILLIS = 1000;

    /** A search of at most this many postings is never paced. */
    private static final int MAX_UNPACED_POSTING_COUNT = 32;

    /** The client's estimate of reference time and the leader's clock can each be 500 ms off. */
    private static final long MAX_EXPIRY_ERROR_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The longest transit after which a heartbeat still counts from its arrival. */
    private static final long MAX_TRANSIT_MILLIS = 100;

    private record LogIndex(int origin, long index) {}

    private record ImportedLog(int site, int origin) {}

    private final ShardRecord shard;
    private final Findings findings;
    private final Map<Long, RequestTrace> tracesById;
    private final Map<LogIndex, HistoryEvent> eventsByIndex = new HashMap<>();
    private final Map<PostingId, HistoryEvent> startsByRequest = new HashMap<>();
    private final Map<Integer, HistoryEvent> lastImportsBySite = new HashMap<>();
    private final Map<ImportedLog, NavigableMap<Long, HistoryEvent>> importsByLog = new HashMap<>();
    private final Map<Integer, Set<PostingId>> livePostingsByInstrument = new HashMap<>();
    private final Set<Integer> deepInstrumentIds = new HashSet<>();
    private final EventTimes times;

    DeadlineCheck(ShardRecord shard, Findings findings, Map<Long, RequestTrace> tracesById, EventTimes times) {
        this.times = times;
        this.shard = shard;
        this.findings = findings;
        this.tracesById = tracesById;
    }

    void checkDeadlines() {
        for (HistoryEvent event : shard.history()) {
            eventsByIndex.put(
                    new LogIndex(
                            event.eventId().origin(),
                            LogPosition.getIndex(event.eventId().position())),
                    event);
            if (event.type().equals("IMPORTED")) {
                recordImport(event);
            }
        }
        for (HistoryEvent event : shard.history()) {
            recordBookDepth(event);
            checkExpiry(event);
            if (event.type().equals("POSTED") || event.type().equals("ORDER_QUEUED")) {
                startsByRequest.put(PostingId.ofRequest(event), event);
            } else if (event.type().equals("IMPORTED")) {
                lastImportsBySite.put(event.eventId().origin(), event);
            } else if (event.isFill()) {
                checkQuotaWait(event);
                checkSuspensionTimeout(event);
            }
        }
    }

    private void recordBookDepth(HistoryEvent event) {
        switch (event.type()) {
            case "POSTED" -> {
                getLivePostings(event).add(PostingId.ofRequest(event));
                if (getLivePostings(event).size() > MAX_UNPACED_POSTING_COUNT) {
                    deepInstrumentIds.add(event.book().instrumentId());
                }
            }
            case "POSTING_CLOSED" -> getLivePostings(event).remove(PostingId.ofRequest(event));
            case "CANCELLED" -> getLivePostings(event).remove(PostingId.ofTarget(event));
            default -> {}
        }
    }

    private Set<PostingId> getLivePostings(HistoryEvent event) {
        return livePostingsByInstrument.computeIfAbsent(event.book().instrumentId(), _ -> new HashSet<>());
    }

    /** The application's own resend has no expiry. */
    private void checkExpiry(HistoryEvent event) {
        Long expiryWallNanos = shard.incidents().expiryWallNanosById().get(event.requestId());
        if (expiryWallNanos != null
                && event.type().equals("POSTED")
                && findRequest(event) != null
                && RequestTrace.getTrace(tracesById, event.requestId()).copies().size() == 1) {
            findings.verifyRule(
                    Rule.POSTING_STARTS_BEFORE_EXPIRY,
                    times.getEarliestNanos(event) - expiryWallNanos <= MAX_EXPIRY_ERROR_NANOS,
                    () -> event + " follows its expiry at " + expiryWallNanos);
        }
    }

    private void checkQuotaWait(HistoryEvent fill) {
        HistoryEvent queued = startsByRequest.get(PostingId.ofRequest(fill));
        if (queued != null && findRequest(queued) instanceof Order order && order.timeInForce() != TimeInForce.DAY) {
            long pacingMillis = deepInstrumentIds.contains(order.instrument().id()) ? MAX_PACING_DELAY_MILLIS : 0;
            verifyDelay(
                    Rule.FILL_WITHIN_QUOTA_WAIT,
                    queued,
                    times.getLatestNanos(queued),
                    fill,
                    order.quotaWaitMillis() + MAX_TIMER_DELAY_MILLIS + pacingMillis);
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
        // An account or a session can give a posting a timeout that its request lacks.
        int timeoutMillis = findRequest(posted) instanceof Post post && post.suspendAfterSilenceMillis() > 0
                ? post.suspendAfterSilenceMillis()
                : posted.book().suspendAfterMillis();
        if (firstMissing == null || timeoutMillis <= 0) {
            return;
        }
        long loggedNanos = findLatestLoggedNanos(firstMissing);
        long maxDelayMillis = timeoutMillis + MAX_TRANSIT_MILLIS;
        if (isWithin(loggedNanos, fill, maxDelayMillis)
                && !isWithin(times.getLatestNanos(firstMissing), fill, maxDelayMillis)) {
            // The fill is late unless the home took long to log the event, which the record does not show.
            findings.recordWaiver(Rule.FILL_WITHIN_SUSPENSION_TIMEOUT);
        } else {
            verifyDelay(Rule.FILL_WITHIN_SUSPENSION_TIMEOUT, firstMissing, loggedNanos, fill, maxDelayMillis);
        }
    }

    /**
     * Returns the time by which the origin had logged {@code event}, as a report or another site's import proves. The
     * event's wall time is no upper bound: it is read when the entry is proposed, before the entry commits and applies.
     */
    private long findLatestLoggedNanos(HistoryEvent event) {
        long latestNanos = times.getFirstReceiptNanos(event);
        for (int site = 0; site < Protocol.MAX_SITE_COUNT; site++) {
            Map.Entry<Long, HistoryEvent> firstImport = getImportsByIndex(
                            site, event.eventId().origin())
                    .ceilingEntry(LogPosition.getIndex(event.eventId().position()));
            if (firstImport != null) {
                latestNanos = Math.min(latestNanos, times.getLatestNanos(firstImport.getValue()));
            }
        }
        return latestNanos;
    }

    private void recordImport(HistoryEvent imported) {
        int site = imported.eventId().origin();
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            if (origin != site) {
                getImportsByIndex(site, origin).putIfAbsent(imported.book().getImportedIndex(origin), imported);
            }
        }
    }

    private NavigableMap<Long, HistoryEvent> getImportsByIndex(int site, int origin) {
        return importsByLog.computeIfAbsent(new ImportedLog(site, origin), _ -> new TreeMap<>());
    }

    private void verifyDelay(Rule rule, HistoryEvent start, long startNanos, HistoryEvent fill, long maxDelayMillis) {
        findings.verifyRule(
                rule,
                isWithin(startNanos, fill, maxDelayMillis),
                () -> fill + " is more than " + maxDelayMillis + " ms after " + start);
    }

    private boolean isWithin(long startNanos, HistoryEvent fill, long maxDelayMillis) {
        return times.getEarliestNanos(fill) - startNanos <= TimeUnit.MILLISECONDS.toNanos(maxDelayMillis);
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
