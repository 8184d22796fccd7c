package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Checks that no fill takes the value of its firm's fills on that day, at all sites, above the limit that its shard
 * knows. A limit that the operator has raised since counts too, because other shards may already use it.
 */
final class DailyLimitChecker {
    /** The order in which the operator set them. */
    private static final Comparator<DailyLimit> LIMIT_ORDER =
            Comparator.comparingLong(DailyLimit::reductionTotal).thenComparingLong(DailyLimit::maxValue);

    private record FirmDay(int firmId, long day) {}

    private final Map<FirmDay, BigDecimal> filledValues = new HashMap<>();
    private final Map<Integer, NavigableSet<DailyLimit>> limitsByFirmId = new HashMap<>();
    private final Map<Integer, Integer> firmIdsByAccountId = new HashMap<>();
    private final Map<Integer, PriceType> priceTypesByInstrumentId = new HashMap<>();
    private int maxUtcOffsetSeconds;

    /** Follows each entry of each replica. A replaying one may have no reference data yet. */
    void recordControls(Shard shard) {
        Allowances allowances = shard.getEngine().getControls().getAllowances();
        ReferenceData data = shard.getNodeContext().getReferenceData();
        maxUtcOffsetSeconds = Math.max(maxUtcOffsetSeconds, allowances.getDays().getUtcOffsetSeconds());
        data.getDailyLimits().forEach((firmId, limit) -> {
            if (getLimits(firmId).add(limit)) {
                data.getAccounts()
                        .forEach(account -> firmIdsByAccountId.put(
                                account.id(), account.firm().id()));
                data.getInstruments()
                        .forEach(instrument -> priceTypesByInstrumentId.put(
                                instrument.id(),
                                data.getRiskRules().getRules(instrument.id()).priceType()));
            }
        });
    }

    /** Checks an event that the engine of {@code shard}, which is its origin's, has just applied. */
    void checkCommit(CommittedEvent committed, Shard shard) {
        Event event = committed.event();
        if (event.getType() != EventType.FILL && event.getReason() != Reason.DAILY_VALUE_LIMIT) {
            return;
        }
        recordControls(shard);
        Allowances allowances = shard.getEngine().getControls().getAllowances();
        int firmId = firmIdsByAccountId.getOrDefault(event.getAccountId(), 0);
        DailyLimit limit = allowances.getLimit(firmId);
        if (event.getType() != EventType.FILL) {
            require(limit.active(), "an order of a firm without a daily limit expires: %s", committed);
        } else if (limit.active()) {
            // A day that has started does not end when the time zone moves west.
            long day = allowances.getDay(firmId);
            require(
                    day >= computeDay(event, allowances.getDays().getUtcOffsetSeconds())
                            && day <= computeDay(event, maxUtcOffsetSeconds),
                    "fill counts toward day %d: %s",
                    day,
                    committed);
            checkFill(committed, firmId, day, limit);
        }
    }

    private void checkFill(CommittedEvent fill, int firmId, long day, DailyLimit knownLimit) {
        Event event = fill.event();
        BigDecimal value = Prices.toDecimal(event.get(EventField.PRICE))
                .multiply(BigDecimal.valueOf(event.get(EventField.QUANTITY)))
                .movePointLeft(priceTypesByInstrumentId.get(event.getInstrumentId()) == PriceType.PERCENT ? 2 : 0);
        BigDecimal sum = filledValues.merge(new FirmDay(firmId, day), value, BigDecimal::add);
        long maxValue = getLimits(firmId).tailSet(knownLimit, /* inclusive= */ true).stream()
                .mapToLong(DailyLimit::maxValue)
                .max()
                .orElse(0);
        require(
                sum.compareTo(BigDecimal.valueOf(maxValue)) <= 0,
                "daily limit: firm %d has filled %s of %d with %s",
                firmId,
                sum,
                maxValue,
                fill);
    }

    private NavigableSet<DailyLimit> getLimits(int firmId) {
        return limitsByFirmId.computeIfAbsent(firmId, _ -> new TreeSet<>(LIMIT_ORDER));
    }

    private static long computeDay(Event event, int utcOffsetSeconds) {
        return TimeUnit.NANOSECONDS.toDays(event.getTimestamp() + TimeUnit.SECONDS.toNanos(utcOffsetSeconds));
    }
}
