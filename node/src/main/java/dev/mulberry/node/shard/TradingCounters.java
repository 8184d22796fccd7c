package dev.mulberry.node.shard;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.node.runtime.Counters;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.protocol.Reason;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** Counts a shard's own fills and refusals on its leader, so that the counters of a site's nodes add up. */
public final class TradingCounters implements ShardService {
    private final Map<Reason, LongAdder> expiryCounters = new EnumMap<>(Reason.class);
    private final Map<Reason, LongAdder> rejectionCounters = new EnumMap<>(Reason.class);
    private final Function<Reason, LongAdder> expiryCounterFactory;
    private final Function<Reason, LongAdder> rejectionCounterFactory;
    private final LongAdder fillCounter;
    private final LongAdder filledQuantityCounter;
    private final LongAdder queuedOrderCounter;
    private final int localSite;

    /** Published once per poll, so that a fill costs no atomic operation. */
    private int unpublishedFillCount;

    private long unpublishedQuantity;

    public TradingCounters(Counters counters, int localSite) {
        this.localSite = localSite;
        fillCounter = counters.getCounter("fills");
        filledQuantityCounter = counters.getCounter("filled_quantity");
        queuedOrderCounter = counters.getCounter("orders_queued");
        expiryCounterFactory = reason -> counters.getCounter("orders_expired_" + formatReason(reason));
        rejectionCounterFactory = reason -> counters.getCounter("shard_rejected_" + formatReason(reason));
    }

    @Override
    public boolean listensAsFollower() {
        return false;
    }

    @Override
    public boolean pollsBeforeEachEntry() {
        return false;
    }

    @Override
    public int getSchemaId() {
        return MessageHeaders.NO_SCHEMA;
    }

    @Override
    public void onEvent(int origin, long index, long runningHash, Event event) {
        if (origin != localSite) {
            return;
        }
        switch (event.getType()) {
            case FILL -> {
                unpublishedFillCount++;
                unpublishedQuantity += event.get(EventField.QUANTITY);
            }
            case ORDER_QUEUED -> queuedOrderCounter.increment();
            case ORDER_EXPIRED ->
                expiryCounters
                        .computeIfAbsent(event.getReason(), expiryCounterFactory)
                        .increment();
            case REJECTED, REDUCTION_REJECTED ->
                rejectionCounters
                        .computeIfAbsent(event.getReason(), rejectionCounterFactory)
                        .increment();
            default -> {}
        }
    }

    @Override
    public long poll(long nowNanos) {
        if (unpublishedFillCount > 0) {
            fillCounter.add(unpublishedFillCount);
            unpublishedFillCount = 0;
            filledQuantityCounter.add(unpublishedQuantity);
            unpublishedQuantity = 0;
        }
        return Loop.NO_DEADLINE;
    }

    private static String formatReason(Reason reason) {
        return reason.name().toLowerCase(Locale.ROOT);
    }
}
