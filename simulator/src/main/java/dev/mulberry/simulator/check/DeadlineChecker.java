package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.Order;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.TimeInForce;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Long2LongHashMap;

/** Checks, in true time, that no fill is stamped after its order's quota wait or its posting's suspension timeout. */
final class DeadlineChecker {
    /** The last attempt may be 100 ms late, and the pacing of a long search adds up to 1 s. */
    private static final long MAX_ORDER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1100);

    /** The longest transit after which a heartbeat still counts from its arrival. */
    private static final long MAX_TRANSIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record LogIndex(int shard, int origin, int incarnation, long index) {}

    private final Map<RequestKey, Long> quotaWaitNanosByOrder = new HashMap<>();
    private final Map<RequestKey, Long> deadlineNanosByOrder = new HashMap<>();
    private final Map<RequestKey, CommittedEvent> postingsWithTimeout = new HashMap<>();
    private final Map<LogIndex, Long> commitNanosByIndex = new HashMap<>();
    private final Long2LongHashMap trueNanosByWallReading = new Long2LongHashMap(0);

    void recordRequest(TrackedRequest<?> tracked) {
        if (tracked.getRequest() instanceof Order order && order.timeInForce() != TimeInForce.DAY) {
            quotaWaitNanosByOrder.putIfAbsent(
                    new RequestKey(tracked.getAccountId(), order.requestId()),
                    TimeUnit.MILLISECONDS.toNanos(order.quotaWaitMillis()));
        }
    }

    /** Records a leader's clock before it proposes. An entry can commit long after it was stamped. */
    void recordWallReading(long wallNanos, long trueWallNanos) {
        trueNanosByWallReading.putIfAbsent(wallNanos, trueWallNanos);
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
        if (rulesVersion < ShardClock.DEADLINE_RULES_VERSION) {
            return;
        }
        Long quotaWaitNanos = quotaWaitNanosByOrder.get(request);
        if (event.getType() == EventType.ORDER_QUEUED && quotaWaitNanos != null) {
            deadlineNanosByOrder.put(request, trueWallNanos + quotaWaitNanos);
        } else if (event.getType() == EventType.FILL) {
            long stampNanos = trueNanosByWallReading.getOrDefault(
                    event.getWallNanos(), event.getWallNanos() - TimestampChecker.MAX_ERROR_NANOS);
            long lateNanos = stampNanos - deadlineNanosByOrder.getOrDefault(request, stampNanos);
            require(lateNanos <= MAX_ORDER_DELAY_NANOS, "fill is %d ns after its quota wait: %s", lateNanos, committed);
            checkSuspensionTimeout(committed, lastIndexByOrigin, stampNanos);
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
