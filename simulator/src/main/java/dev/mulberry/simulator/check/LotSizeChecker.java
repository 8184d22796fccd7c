package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Instrument;
import java.util.List;

/**
 * Checks that an instrument whose lot size was set before its first posting is posted, split, moved and filled in whole
 * lots.
 */
public record LotSizeChecker(Instrument instrument, int lotSize) {
    private static final List<EventField> QUANTITY_FIELDS =
            List.of(EventField.QUANTITY, EventField.QUANTITY_A, EventField.QUANTITY_B, EventField.QUANTITY_C);

    public void checkEvents(CommittedLogs logs) {
        for (CommittedEvent committed : logs.getEvents()) {
            Event event = committed.event();
            if (event.getInstrumentId() == instrument.id()
                    && event.getType() != EventType.QUOTA_REQUESTED
                    && event.getType() != EventType.FIRM_QUOTA_REQUESTED) {
                QUANTITY_FIELDS.stream()
                        .filter(event.getType()::hasField)
                        .forEach(field -> requireLots(event.get(field), committed));
                for (int item = 0; item < event.getItemCount(); item++) {
                    requireLots(event.getItemQuantity(item), committed);
                }
            }
        }
    }

    private void requireLots(long quantity, CommittedEvent committed) {
        require(quantity % lotSize == 0, "%s is not in lots of %d", committed, lotSize);
    }
}
