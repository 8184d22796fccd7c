package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Instrument;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Checks that an instrument whose lot size was set before its first posting is posted, split, moved and filled in whole lots. */
public record LotSizeChecker(Instrument instrument, int lotSize) {
    private static final List<EventField> QUANTITY_FIELDS =
            List.of(EventField.QUANTITY, EventField.QUANTITY_A, EventField.QUANTITY_B, EventField.QUANTITY_C);

    public void checkEvents(CommittedLogs logs) {
        for (CommittedEvent committed : logs.getEvents()) {
            Event event = committed.event();
            if (committed.id().shard() == instrument.shard()
                    && (event.getType() == EventType.FENCE_VOTE || event.getType() == EventType.SITE_RETIRED)) {
                // A reclaimed reserve is halved exactly, as docs/matching.md states.
                return;
            }
            if (event.getInstrumentId() == instrument.id() && event.getType() != EventType.QUOTA_REQUESTED) {
                LongStream quantities = LongStream.concat(
                        QUANTITY_FIELDS.stream()
                                .filter(event.getType()::hasField)
                                .mapToLong(event::get),
                        IntStream.range(0, event.getItemCount()).mapToLong(event::getItemQuantity));
                require(
                        quantities.allMatch(quantity -> quantity % lotSize == 0),
                        "%s is not in lots of %d",
                        committed,
                        lotSize);
            }
        }
    }
}
