package dev.mulberry.audit.check;

import dev.mulberry.audit.record.BookFields;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.InstrumentRecord;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Protocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Checks the history of an instrument against the "Instrument rules" of docs/integrating/matching.md. */
record InstrumentCheck(InstrumentRecord instrument, Findings findings) {
    private static final Set<String> TRADING_TYPES = Set.of("POSTED", "REPRICED", "AMENDED", "FILL");

    void checkHistory(List<HistoryEvent> history) {
        InstrumentRules rules = instrument.rules();
        Map<PostingId, Long> totals = new HashMap<>();
        Map<PostingId, Long> filledQuantities = new HashMap<>();
        for (HistoryEvent event : history) {
            if (event.book().instrumentId() == instrument.instrument().id()) {
                checkMinFillQuantity(event, totals, filledQuantities);
            }
            if (TRADING_TYPES.contains(event.type())
                    && event.book().instrumentId() == instrument.instrument().id()) {
                findings.verifyRule(
                        Rule.INSTRUMENT_RULES_HOLD,
                        event.price() % rules.tickSize() == 0
                                && event.quantity() % rules.lotSize() == 0
                                && (event.isFill() || event.quantity() >= rules.minQuantity()),
                        () -> event + " breaks " + rules);
                findings.verifyRule(
                        Rule.DELISTING_ENDS_TRADING,
                        event.requestId() < instrument.firstDelistedRequestId(),
                        () -> event + " follows " + instrument);
            }
        }
    }

    private void checkMinFillQuantity(
            HistoryEvent event, Map<PostingId, Long> totals, Map<PostingId, Long> filledQuantities) {
        LongStream quantities = switch (event.type()) {
            case "FILL" -> LongStream.of(event.quantity());
            case "POSTED" -> IntStream.range(0, Protocol.MAX_SITE_COUNT).mapToLong(event.book()::getQuantity);
            case "TRANSFER", "PARK", "RELEASE" ->
                event.book().listItems().stream().mapToLong(BookFields.Item::quantity);
            default -> LongStream.empty();
        };
        quantities.forEach(quantity -> verifyMinimum(Rule.FILL_MEETS_INSTRUMENT_MINIMUM, quantity, event));
        switch (event.type()) {
            case "POSTED" -> totals.put(PostingId.ofRequest(event), event.quantity());
            case "AMENDED" -> totals.put(PostingId.ofTarget(event), event.quantity());
            case "FILL" -> filledQuantities.merge(PostingId.ofFill(event), event.quantity(), Long::sum);
            default -> {
                return;
            }
        }
        PostingId id = event.isFill() ? PostingId.ofFill(event) : PostingId.ofTarget(event);
        verifyMinimum(
                Rule.REMAINDER_MEETS_INSTRUMENT_MINIMUM,
                totals.getOrDefault(id, 0L) - filledQuantities.getOrDefault(id, 0L),
                event);
    }

    private void verifyMinimum(Rule rule, long quantity, HistoryEvent event) {
        findings.verifyRule(
                rule,
                quantity <= 0 || quantity >= instrument.rules().minFillQuantity(),
                () -> event + " has or leaves " + quantity + ", which breaks " + instrument.rules());
    }
}
