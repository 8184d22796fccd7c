package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.Controls.RiskLimits;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.InstrumentRecord;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the price band, the maximum order value and the minimum fill quantity of each instrument with
 * {@link RiskLimits}.
 */
record RiskCheck(ShardRecord shard, Findings findings) {
    private static final Set<String> TERMS_TYPES = Set.of("POSTED", "REPRICED", "AMENDED");

    /**
     * Returns whether the terms of {@code request} can justify {@code reason}. An amend is also judged with the terms
     * that it keeps.
     */
    static boolean mayBreakRule(Controls controls, Request request, Reason reason) {
        RiskLimits limits = findLimits(controls, request);
        Terms terms = Terms.of(request);
        return limits != null
                && switch (reason) {
                    case PRICE_OUT_OF_BAND -> terms.price() != Protocol.UNCHANGED && !limits.isInBand(terms.price());
                    case ORDER_VALUE_LIMIT ->
                        terms.quantity() == Protocol.UNCHANGED
                                || limits.exceedsMaxValue(
                                        terms.price() == Protocol.UNCHANGED ? limits.maxPrice() : terms.price(),
                                        terms.quantity());
                    default ->
                        terms.quantity() < limits.minFillQuantity()
                                || (request instanceof Amend && limits.minFillQuantity() > 0);
                };
    }

    private record Terms(long price, long quantity) {
        static Terms of(Request request) {
            return switch (request) {
                case Order order -> new Terms(order.price(), order.quantity());
                case Post post -> new Terms(post.price(), post.quantity());
                case Amend amend -> new Terms(amend.price(), amend.quantity());
                default -> new Terms(Protocol.UNCHANGED, Protocol.UNCHANGED);
            };
        }
    }

    void checkLimits(Collection<RequestTrace> traces) {
        Controls controls = shard.incidents().controls();
        for (RequestTrace trace : traces) {
            RiskLimits limits = findLimits(controls, trace.getRequest());
            // The final sweeps have no client reference, and follow the removal of the limits.
            if (limits != null
                    && trace.getRequest() instanceof Order order
                    && !order.clientReference().clientOrderId().isEmpty()
                    && trace.getAnswers().stream()
                            .map(Received::report)
                            .anyMatch(report -> report.type() != ReportType.REJECTED)) {
                checkTerms(limits, order.price(), order.quantity(), trace);
            }
        }
        for (HistoryEvent event : shard.history()) {
            RiskLimits limits =
                    controls.riskLimitsByInstrumentId().get(event.book().instrumentId());
            if (limits != null && TERMS_TYPES.contains(event.type())) {
                checkTerms(limits, event.price(), event.quantity(), event);
            }
        }
        for (RiskLimits limits : controls.riskLimitsByInstrumentId().values()) {
            if (limits.minFillQuantity() > 0) {
                InstrumentRules rules = new InstrumentRules(1, 1, 0, limits.minFillQuantity());
                findings.checkInstrument(
                        new InstrumentRecord(limits.instrument(), rules, Long.MAX_VALUE), shard.history());
            }
        }
    }

    private void checkTerms(RiskLimits limits, long price, long quantity, Object evidence) {
        findings.verifyRule(Rule.PRICE_BAND_HOLDS, limits.isInBand(price), () -> evidence + " breaks " + limits);
        findings.verifyRule(
                Rule.MAX_ORDER_VALUE_HOLDS,
                !limits.exceedsMaxValue(price, quantity),
                () -> evidence + " breaks " + limits);
    }

    private static @Nullable RiskLimits findLimits(Controls controls, Request request) {
        return controls.riskLimitsByInstrumentId().get(ReasonCheck.getInstrumentId(request));
    }
}
