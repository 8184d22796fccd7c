package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.Order;
import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.runtime.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;

/**
 * Checks, in true time, that no fill is stamped after its order's quota wait or its posting's suspension timeout, and
 * no request starts after its expiry.
 */
final class DeadlineChecker {
    /** The last attempt of an order may be this late. */
    private static final long MAX_TIMER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The delay that the pacing of long searches can add. */
    private static final long MAX_PACING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A search of at most this many postings is never paced. */
    private static final int MAX_UNPACED_POSTING_COUNT = 32;

    /** The client's estimate of reference time and the leader's clock can each be 500 ms off. */
    private static final long MAX_EXPIRY_ERROR_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The longest transit after which a heartbeat still counts from its arrival. */
    private static final long MAX_TRANSIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A leader reads its clock for the checker at least this often. */
    private static final long MAX_READING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record ShardAtSite(int shard, int site) {}

    private record LogIndex(int shard, int origin, int incarnation, long index) {}

    private final Map<RequestKey, Long> quotaWaitNanosByOrder = new HashMap<>();
    private final Map<RequestKey, Long> expiryNanosByRequest = new HashMap<>();
    private final Map<RequestKey, Long> deadlineNanosByOrder = new HashMap<>();
    private final Map<RequestKey, CommittedEvent> postingsWithTimeout = new HashMap<>();
    private final Map<LogIndex, Long> commitNanosByIndex = new HashMap<>();
    private final Map<ShardAtSite, NavigableMap<Long, Long>> trueNanosByWallReading = new HashMap<>();
    private final Map<Integer, Set<RequestKey>> livePostingsByInstrument = new HashMap<>();
    private final Set<Integer> deepInstrumentIds = new HashSet<>();

    void recordRequest(TrackedRequest<?> tracked) {
        if (tracked.getRequest() instanceof Order order && order.timeInForce() != TimeInForce.DAY) {
            quotaWaitNanosByOrder.putIfAbsent(
                    new RequestKey(tracked.getAccountId(), order.requestId()),
                    TimeUnit.MILLISECONDS.toNanos(order.quotaWaitMillis()));
        }
    }

    /** Records the true time at which the request timeout of a request that is sent with an age ends. */
    void recordExpiry(RequestKey request, long trueWallNanos) {
        expiryNanosByRequest.put(request, trueWallNanos);
    }

    /** An application's own resend has no expiry. */
    void clearExpiry(RequestKey request) {
        expiryNanosByRequest.computeIfPresent(request, (_, _) -> Long.MAX_VALUE);
    }

    /** Records a leader's clock before it proposes. An entry can commit long after it was stamped. */
    void recordWallReading(int shard, int site, long wallNanos, long trueWallNanos) {
        getWallReadings(shard, site).putIfAbsent(HybridTimestamp.getPhysicalNanos(wallNanos), trueWallNanos);
    }

    /** {@code lastIndexByOrigin} gives the end of each log at the committing site. */
    void checkCommit(
            CommittedEvent committed, int rulesVersion, IntToLongFunction lastIndexByOrigin, long trueWallNanos) {
        Event event = committed.event();
        RequestKey request = new RequestKey(event.getAccountId(), event.getRequestId());
        commitNanosByIndex.put(createLogIndex(committed, committed.getIndex()), trueWallNanos);
        if (event.getType() == EventType.POSTED && event.get(EventField.SUSPEND_AFTER_MILLIS) > 0) {
            postingsWithTimeout.put(request, committed);
        }
        recordBookDepth(event);
        if (rulesVersion >= CommittedLogs.SENDER_FIELDS_RULES_VERSION) {
            checkExpiry(request, committed);
        }
        if (rulesVersion < ShardClock.DEADLINE_RULES_VERSION) {
            return;
        }
        Long quotaWaitNanos = quotaWaitNanosByOrder.get(request);
        if (event.getType() == EventType.ORDER_QUEUED && quotaWaitNanos != null) {
            deadlineNanosByOrder.put(request, trueWallNanos + quotaWaitNanos);
        } else if (event.getType() == EventType.FILL) {
            long stampNanos = getTrueStampNanos(committed);
            long lateNanos = stampNanos - deadlineNanosByOrder.getOrDefault(request, stampNanos);
            long pacingNanos = deepInstrumentIds.contains(event.getInstrumentId()) ? MAX_PACING_DELAY_NANOS : 0;
            require(
                    lateNanos <= MAX_TIMER_DELAY_NANOS + pacingNanos,
                    "fill is %d ns after its quota wait: %s",
                    lateNanos,
                    committed);
            checkSuspensionTimeout(committed, lastIndexByOrigin, stampNanos);
        }
    }

    private void checkExpiry(RequestKey request, CommittedEvent committed) {
        Long expiryNanos = expiryNanosByRequest.get(request);
        if (committed.event().getReason() == Reason.REQUEST_EXPIRED) {
            require(expiryNanos != null, "request without an expiry is rejected as expired: %s", committed);
            require(
                    expiryNanos == null
                            || expiryNanos == Long.MAX_VALUE
                            || expiryNanos - getTrueStampNanos(committed) <= MAX_EXPIRY_ERROR_NANOS,
                    "request is rejected before its expiry at %d: %s",
                    expiryNanos,
                    committed);
        } else if (expiryNanos != null && RequestChecker.isStart(committed.event())) {
            long lateNanos = getTrueStampNanos(committed) - expiryNanos;
            require(
                    lateNanos <= MAX_EXPIRY_ERROR_NANOS,
                    "request starts %d ns after its expiry: %s",
                    lateNanos,
                    committed);
        }
    }

    /**
     * Nearly every entry has a reading of its own. Otherwise the earliest time that the readings around it allow
     * counts.
     */
    long getTrueStampNanos(CommittedEvent committed) {
        long wallNanos = HybridTimestamp.getPhysicalNanos(committed.event().getWallNanos());
        NavigableMap<Long, Long> readings =
                getWallReadings(committed.id().shard(), committed.id().origin());
        long rangeNanos = readings.containsKey(wallNanos) ? 0 : MAX_READING_INTERVAL_NANOS;
        return readings.subMap(wallNanos - rangeNanos, true, wallNanos + rangeNanos, true).entrySet().stream()
                .mapToLong(reading -> reading.getValue() + wallNanos - reading.getKey())
                .min()
                .orElseThrow(() -> new Violation("no leader has read the wall time of " + committed));
    }

    private NavigableMap<Long, Long> getWallReadings(int shard, int site) {
        return trueNanosByWallReading.computeIfAbsent(new ShardAtSite(shard, site), _ -> new TreeMap<>());
    }

    private void recordBookDepth(Event event) {
        Set<RequestKey> postings =
                livePostingsByInstrument.computeIfAbsent(event.getInstrumentId(), _ -> new HashSet<>());
        switch (event.getType()) {
            case POSTED -> postings.add(new RequestKey(event.getAccountId(), event.getRequestId()));
            case POSTING_CLOSED -> postings.remove(new RequestKey(event.getAccountId(), event.getRequestId()));
            case CANCELLED -> postings.remove(new RequestKey(event.getAccountId(), event.getTargetRequestId()));
            default -> {}
        }
        if (postings.size() > MAX_UNPACED_POSTING_COUNT) {
            deepInstrumentIds.add(event.getInstrumentId());
        }
    }

    private void checkSuspensionTimeout(CommittedEvent fill, IntToLongFunction lastIndexByOrigin, long stampNanos) {
        CommittedEvent posted = postingsWithTimeout.get(
                new RequestKey(fill.event().getPostingAccountId(), fill.event().get(EventField.POSTING_REQUEST_ID)));
        if (posted == null) {
            return;
        }
        LogIndex firstMissing =
                createLogIndex(posted, lastIndexByOrigin.applyAsLong(posted.id().origin()) + 1);
        long ageNanos = stampNanos - commitNanosByIndex.getOrDefault(firstMissing, stampNanos);
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(posted.event().get(EventField.SUSPEND_AFTER_MILLIS));
        require(
                ageNanos <= timeoutNanos + MAX_TRANSIT_NANOS,
                "fill follows its suspension timeout of %d ns, without the home's event of %d ns before: %s",
                timeoutNanos,
                ageNanos,
                fill);
    }

    private static LogIndex createLogIndex(CommittedEvent eventOfLog, long index) {
        return new LogIndex(eventOfLog.id().shard(), eventOfLog.id().origin(), eventOfLog.getIncarnation(), index);
    }
}
