package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.Controls.DailyLimit;
import dev.mulberry.audit.record.Controls.RiskLimits;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * Adds up the surviving fills of each limited firm over all shards and sites, and compares them with its limits and its
 * expiries for them. {@link #addShard} is thread-safe.
 */
final class DailyLimitCheck {
    /** A shard starts with about 1/400 of a limit, so a firm that uses this fraction of it never needs more. */
    private static final int AMPLE_LIMIT_FACTOR = 1000;

    /** An order's expiry as DAILY_VALUE_LIMIT. Its remainder is worth at most {@code value}. */
    private record Expiry(Received received, String firm, BigDecimal value) {}

    /** The fill was made by {@code latestNanos} on the recorder's clock. */
    private record Fill(HistoryEvent event, String firm, BigDecimal value, long latestNanos) {}

    /** {@code day} counts UTC days since 1970. */
    private record FirmDay(String firm, long day) {}

    private final Queue<Fill> fills = new ConcurrentLinkedQueue<>();
    private final Queue<Expiry> expiries = new ConcurrentLinkedQueue<>();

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
        tracesById.values().stream()
                .flatMap(trace -> trace.getAnswers().stream())
                .filter(received -> received.report().reason() == Reason.DAILY_VALUE_LIMIT)
                .forEach(received -> addExpiry(controls, received));
    }

    /**
     * An expiry is right if the firm's fills until then leave no room under the last limit. It is wrong if the firm's
     * first allowance in that shard had room. In between, the allowance may have been out of reach, which the history
     * does not show.
     */
    void checkExpiries(List<DailyLimit> limits, Findings findings) {
        Map<String, NavigableMap<Long, BigDecimal>> totalsByFirm = sumFillsByTimestamp();
        for (Expiry expiry : expiries) {
            Report report = expiry.received().report();
            List<BigDecimal> sentLimits = limits.stream()
                    .filter(limit -> limit.firm().equals(expiry.firm())
                            && limit.sendWallNanos() <= expiry.received().wallNanos())
                    .map(limit -> BigDecimal.valueOf(limit.maxValue()))
                    .toList();
            Map.Entry<Long, BigDecimal> used = totalsByFirm
                    .getOrDefault(expiry.firm(), Collections.emptyNavigableMap())
                    .floorEntry(report.timestamp());
            BigDecimal total = expiry.value().add(used == null ? BigDecimal.ZERO : used.getValue());
            // A replacement has no first allowance.
            boolean hasRoom = sentLimits.isEmpty()
                    || (LogPosition.getIncarnation(report.eventId().position()) == 0
                            && total.multiply(BigDecimal.valueOf(AMPLE_LIMIT_FACTOR))
                                            .compareTo(Collections.min(sentLimits))
                                    <= 0);
            if (hasRoom || total.compareTo(sentLimits.getLast()) > 0) {
                findings.verifyRule(
                        Rule.DAILY_LIMIT_EXPIRY_IS_TRUE,
                        !hasRoom,
                        () -> expiry + " would have raised the total to " + total + " of " + sentLimits);
            } else {
                findings.recordWaiver(Rule.DAILY_LIMIT_EXPIRY_IS_TRUE);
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

    private void addExpiry(Controls controls, Received received) {
        Report report = received.report();
        RiskLimits limits = controls.riskLimitsByInstrumentId().get(report.instrumentId());
        if (limits != null) {
            // A sell is valued at the best bid.
            long price = report.side() == Side.BUY ? report.price() : limits.maxPrice();
            expiries.add(new Expiry(
                    received,
                    controls.getFirm(report.accountId()),
                    limits.computeValue(price, report.remainingQuantity())));
        }
    }

    /** Returns each firm's running total. */
    private Map<String, NavigableMap<Long, BigDecimal>> sumFillsByTimestamp() {
        Map<String, NavigableMap<Long, BigDecimal>> totalsByFirm = new HashMap<>();
        fills.stream()
                .sorted(Comparator.comparingLong(fill -> fill.event().timestamp()))
                .forEach(fill -> {
                    NavigableMap<Long, BigDecimal> totals =
                            totalsByFirm.computeIfAbsent(fill.firm(), _ -> new TreeMap<>());
                    totals.put(
                            fill.event().timestamp(),
                            fill.value()
                                    .add(
                                            totals.isEmpty()
                                                    ? BigDecimal.ZERO
                                                    : totals.lastEntry().getValue()));
                });
        return totalsByFirm;
    }
}
