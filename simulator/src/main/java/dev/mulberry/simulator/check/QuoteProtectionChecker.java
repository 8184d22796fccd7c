package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Checks the quote protection of one dealer. Once a shard's own fills reach the limit within the interval, no further
 * order fills there before a withdrawal. A site triggers no more often than the dealer's trades allow, and each trigger
 * reaches all its shards and the dealer.
 */
final class QuoteProtectionChecker {
    private record Fill(long stampNanos, long value, RequestKey order) {}

    private final Map<ViewKey, Deque<Fill>> fillsSinceWithdrawal = new HashMap<>();
    private int dealerId = Event.NO_ID;
    private long maxValue;
    private long intervalNanos;
    private long totalValue;

    /** Records a protection that every site enforces, before the dealer's first fill. */
    void recordProtection(int newDealerId, long newMaxValue, Duration interval) {
        dealerId = newDealerId;
        maxValue = newMaxValue;
        intervalNanos = interval.toNanos();
    }

    /** {@code stampNanos} gives the true time at which {@code event} was stamped. */
    void checkCommit(ViewKey view, Event event, ShardEngine engine, LongSupplier stampNanos) {
        if (event.getType() == EventType.QUOTE_PROTECTION_TRIGGERED) {
            require(
                    event.getAccountId() == dealerId && totalValue >= maxValue * event.get(EventField.EPOCH),
                    "%s follows trades of only %d, with a limit of %d",
                    event,
                    totalValue,
                    maxValue);
        } else if (event.getType() == EventType.ACCOUNT_WITHDRAWN && event.getAccountId() == dealerId) {
            fillsSinceWithdrawal.remove(view);
        } else if (event.getType() == EventType.FILL && event.getPostingAccountId() == dealerId) {
            checkFill(view, event, engine, stampNanos.getAsLong());
        }
    }

    /** Describes a trigger that one of the {@code engines} of a site lacks or has yet to report. */
    Optional<String> findUnfinishedTrigger(List<ShardEngine> engines) {
        if (dealerId == Event.NO_ID) {
            return Optional.empty();
        }
        List<Integer> counts = engines.stream()
                .map(engine -> engine.getControls().getQuoteProtections().getTriggerCount(dealerId))
                .distinct()
                .toList();
        boolean isReported = engines.stream()
                .anyMatch(engine -> counts.contains(
                        engine.getControls().getQuoteProtections().getReportedCount(dealerId)));
        return counts.size() <= 1 && isReported
                ? Optional.empty()
                : Optional.of("a site's shards have the trigger counts " + counts + ", reported=" + isReported);
    }

    private void checkFill(ViewKey view, Event event, ShardEngine engine, long stampNanos) {
        Deque<Fill> fills = fillsSinceWithdrawal.computeIfAbsent(view, _ -> new ArrayDeque<>());
        Fill fill = new Fill(
                stampNanos,
                engine.getControls()
                        .computeValue(
                                event.getInstrumentId(), event.get(EventField.PRICE), event.get(EventField.QUANTITY)),
                new RequestKey(event.getAccountId(), event.getRequestId()));
        long windowValue = fills.stream().mapToLong(Fill::value).sum();
        require(
                windowValue < maxValue || fills.getLast().order().equals(fill.order()),
                "%s follows fills of %d within the interval, with a limit of %d",
                event,
                windowValue,
                maxValue);
        fills.removeIf(earlier -> earlier.stampNanos() < stampNanos - intervalNanos);
        fills.add(fill);
        totalValue += fill.value();
    }
}
