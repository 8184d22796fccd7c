package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.InstrumentRecord;
import dev.mulberry.protocol.InstrumentRules;
import java.util.List;
import java.util.Set;

/** Checks the history of an instrument against the "Instrument rules" of docs/matching.md. */
record InstrumentCheck(InstrumentRecord instrument, Findings findings) {
    private static final Set<String> TRADING_TYPES = Set.of("POSTED", "REPRICED", "AMENDED", "FILL");

    void checkHistory(List<HistoryEvent> history) {
        InstrumentRules rules = instrument.rules();
        for (HistoryEvent event : history) {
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
}
