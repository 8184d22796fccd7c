package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.Controls.QuoteLimit;
import dev.mulberry.audit.record.Controls.RiskLimits;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.protocol.LogPosition;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Checks the bound of quote protection that holds through any failure: that of one shard at one site. */
record QuoteProtectionCheck(ShardRecord shard, Findings findings) {
    private record DealerLog(int accountId, int origin, int incarnation) {
        static DealerLog of(int accountId, HistoryEvent event) {
            return new DealerLog(
                    accountId,
                    event.eventId().origin(),
                    LogPosition.getIncarnation(event.eventId().position()));
        }
    }

    void checkHistory() {
        Map<Integer, QuoteLimit> limits = shard.incidents().controls().quoteLimitsByAccountId();
        Map<DealerLog, Deque<HistoryEvent>> fillsByLog = new HashMap<>();
        for (HistoryEvent event : shard.history()) {
            QuoteLimit limit = limits.get(event.postingAccountId());
            if (event.isFill() && limit != null) {
                checkFill(
                        event,
                        fillsByLog.computeIfAbsent(
                                DealerLog.of(event.postingAccountId(), event), _ -> new ArrayDeque<>()),
                        limit);
            } else if (event.type().equals("ACCOUNT_WITHDRAWN")) {
                fillsByLog.remove(DealerLog.of(event.accountId(), event));
            } else if (event.type().equals("QUOTE_PROTECTION_TRIGGERED")) {
                findings.verifyRule(
                        Rule.QUOTE_PROTECTION_IS_REPORTED,
                        limits.containsKey(event.accountId()) && isReportedToAllSessions(event),
                        event::toString);
            }
        }
    }

    /**
     * {@code earlierFills} follow the log's last withdrawal. Two leaders' clocks can differ, which shortens the
     * interval.
     */
    private void checkFill(HistoryEvent fill, Deque<HistoryEvent> earlierFills, QuoteLimit limit) {
        long startTimestamp = fill.timestamp() - limit.interval().toNanos() + 2 * HistoryCheck.CLOCK_BOUND_NANOS;
        earlierFills.removeIf(earlier -> earlier.timestamp() < startTimestamp);
        if (earlierFills.isEmpty() || earlierFills.getLast().requestId() != fill.requestId()) {
            BigDecimal total = earlierFills.stream().map(this::computeValue).reduce(BigDecimal.ZERO, BigDecimal::add);
            findings.verifyRule(
                    Rule.QUOTE_PROTECTION_STOPS_FILLS,
                    total.compareTo(BigDecimal.valueOf(limit.maxValue())) < 0,
                    () -> fill + " follows fills of the value " + total + ", which reach " + limit);
        }
        earlierFills.add(fill);
    }

    private BigDecimal computeValue(HistoryEvent fill) {
        Controls controls = shard.incidents().controls();
        RiskLimits limits = controls.riskLimitsByInstrumentId().get(fill.book().instrumentId());
        return Objects.requireNonNull(limits).computeValue(fill.price(), fill.quantity());
    }

    private boolean isReportedToAllSessions(HistoryEvent trigger) {
        return shard.sessions().stream()
                .filter(session -> session.accountId() == trigger.accountId())
                .allMatch(session -> session.observations().stream()
                        .anyMatch(observation -> observation instanceof Received received
                                && received.report().eventId().equals(trigger.eventId())));
    }
}
