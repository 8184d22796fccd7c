package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.Controls.DailyLimit;
import dev.mulberry.audit.record.Controls.RiskLimits;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.ShardRecord;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** Adds up the surviving fills of each limited firm over all shards and sites. {@link #addShard} is thread-safe. */
final class DailyLimitCheck {
    /** The fill was made by {@code latestNanos} on the recorder's clock. */
    private record Fill(HistoryEvent event, String firm, BigDecimal value, long latestNanos) {}

    /** {@code day} counts UTC days since 1970. */
    private record FirmDay(String firm, long day) {}

    private final Queue<Fill> fills = new ConcurrentLinkedQueue<>();

    void addShard(ShardRecord shard, Map<Long, RequestTrace> tracesById) {
        Controls controls = shard.incidents().controls();
        for (HistoryEvent event : shard.history()) {
            RiskLimits limits =
                    controls.riskLimitsByInstrumentId().get(event.book().instrumentId());
            if (limits != null && event.isFill() && controls.hasDailyLimit(event.accountId())) {
                long latestNanos = RequestTrace.getTrace(tracesById, event.requestId()).reports().stream()
                        .filter(received -> received.report().eventId().equals(event.eventId()))
                        .mapToLong(received -> received.wallNanos())
                        .reduce(event.timestamp() + HistoryCheck.CLOCK_BOUND_NANOS, Math::min);
                fills.add(new Fill(
                        event,
                        controls.getFirm(event.accountId()),
                        limits.computeValue(event.price(), event.quantity()),
                        latestNanos));
            }
        }
    }

    void checkTotals(List<DailyLimit> limits, Findings findings) {
        Map<FirmDay, BigDecimal> totals = new HashMap<>();
        for (Fill fill : fills.stream()
                .sorted(Comparator.comparingLong(Fill::latestNanos))
                .toList()) {
            FirmDay key = new FirmDay(
                    fill.firm(), TimeUnit.NANOSECONDS.toDays(fill.event().timestamp()));
            BigDecimal total = totals.merge(key, fill.value(), BigDecimal::add);
            long maxValue = limits.stream()
                    .filter(limit -> limit.firm().equals(fill.firm()) && limit.sendWallNanos() <= fill.latestNanos())
                    .mapToLong(DailyLimit::maxValue)
                    .max()
                    .orElse(0);
            findings.verifyRule(
                    Rule.DAILY_LIMIT_HOLDS,
                    total.compareTo(BigDecimal.valueOf(maxValue)) <= 0,
                    () -> fill + " raises the total to " + total + ", above the limit " + maxValue);
        }
    }
}
