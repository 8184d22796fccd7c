package dev.mulberry.simulator.check;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.protocol.Instrument;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks the fills, shares, moves and remainders of an instrument whose minimum fill quantity was set before its first
 * posting.
 */
public record MinFillChecker(Instrument instrument, long minFillQuantity) {
    private record PostingName(int accountId, long requestId, long site) {}

    private static final class Totals {
        long posted;
        long filled;
    }

    public void checkEvents(CommittedLogs logs) {
        Map<PostingName, Totals> totalsByPosting = new HashMap<>();
        for (CommittedEvent committed : logs.getEvents()) {
            Event event = committed.event();
            boolean isOfInstrument = event.getInstrumentId() == instrument.id();
            switch (event.getType()) {
                // The survivors amend without the lost site's last events, so the sums over all events no longer are
                // remainders.
                case SITE_RETIRED, IN_DOUBT, INCREASE_IN_DOUBT, ISSUED_IN_DOUBT -> totalsByPosting.clear();
                default -> {
                    if (isOfInstrument) {
                        checkEvent(committed, totalsByPosting);
                    }
                }
            }
        }
    }

    private void checkEvent(CommittedEvent committed, Map<PostingName, Totals> totalsByPosting) {
        Event event = committed.event();
        long quantity = event.get(EventField.QUANTITY);
        long postingSite = event.get(EventField.POSTING_SITE);
        Totals totals = null;
        switch (event.getType()) {
            case POSTED -> {
                for (int site = 0; site < MAX_SITE_COUNT; site++) {
                    requireMinimum("share", event.get(EventField.getQuantityField(site)), committed);
                }
                totals = new Totals();
                totals.posted = quantity;
                totalsByPosting.put(
                        new PostingName(
                                event.getAccountId(),
                                event.getRequestId(),
                                committed.id().origin()),
                        totals);
            }
            case FILL -> {
                requireMinimum("fill", quantity, committed);
                totals = totalsByPosting.get(new PostingName(
                        event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID), postingSite));
                if (totals != null) {
                    totals.filled += quantity;
                }
            }
            case AMENDED -> {
                totals = totalsByPosting.get(
                        new PostingName(event.getAccountId(), event.getTargetRequestId(), postingSite));
                if (totals != null) {
                    totals.posted = quantity;
                }
            }
            default -> {
                for (int item = 0; item < event.getItemCount(); item++) {
                    requireMinimum("move", event.getItemQuantity(item), committed);
                }
            }
        }
        if (totals != null) {
            requireMinimum("remainder", totals.posted - totals.filled, committed);
        }
    }

    private void requireMinimum(String kind, long quantity, CommittedEvent committed) {
        require(
                quantity == 0 || quantity >= minFillQuantity,
                "%s of %d is below the minimum fill quantity %d: %s",
                kind,
                quantity,
                minFillQuantity,
                committed);
    }
}
