package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Instrument;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks that an instrument whose lot size was set before its first posting is posted, split, moved and filled in whole lots.
 *
 * <p>A reclaimed reserve is halved exactly, as docs/matching.md states. So a posting is exempt once a fence or a retirement
 * follows one of its parks. An odd fill leaves both parties with an odd remainder, which exempts them too.
 */
public record LotSizeChecker(Instrument instrument, int lotSize) {
    private static final List<EventField> QUANTITY_FIELDS =
            List.of(EventField.QUANTITY, EventField.QUANTITY_A, EventField.QUANTITY_B, EventField.QUANTITY_C);

    private record RequestName(int accountId, long requestId) {}

    public void checkEvents(CommittedLogs logs) {
        Set<RequestName> parkedPostings = new HashSet<>();
        Set<RequestName> exemptRequests = new HashSet<>();
        for (CommittedEvent committed : logs.getEvents()) {
            Event event = committed.event();
            if (committed.id().shard() == instrument.shard()
                    && (event.getType() == EventType.FENCE_VOTE || event.getType() == EventType.SITE_RETIRED)) {
                exemptRequests.addAll(parkedPostings);
            } else if (event.getInstrumentId() == instrument.id() && event.getType() != EventType.QUOTA_REQUESTED) {
                checkFields(committed, exemptRequests);
                for (int item = 0; item < event.getItemCount(); item++) {
                    RequestName posting = new RequestName(event.getItemAccountId(item), event.getItemRequestId(item));
                    requireLots(
                            event.getItemQuantity(item) % lotSize == 0 || exemptRequests.contains(posting), committed);
                    if (event.getType() == EventType.PARK) {
                        parkedPostings.add(posting);
                    }
                }
            }
        }
    }

    private void checkFields(CommittedEvent committed, Set<RequestName> exemptRequests) {
        Event event = committed.event();
        if (QUANTITY_FIELDS.stream()
                .anyMatch(field -> event.getType().hasField(field) && event.get(field) % lotSize != 0)) {
            List<RequestName> requests = listAffectedRequests(event);
            requireLots(requests.stream().anyMatch(exemptRequests::contains), committed);
            exemptRequests.addAll(requests);
        }
    }

    private void requireLots(boolean condition, CommittedEvent committed) {
        require(condition, "%s is not in lots of %d", committed, lotSize);
    }

    private static List<RequestName> listAffectedRequests(Event event) {
        RequestName request = new RequestName(
                event.getAccountId(),
                event.getType().hasField(EventField.TARGET_REQUEST_ID)
                        ? event.getTargetRequestId()
                        : event.getRequestId());
        return switch (event.getType()) {
            case POSTED -> List.of();
            case FILL ->
                List.of(
                        request,
                        new RequestName(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID)));
            default -> List.of(request);
        };
    }
}
