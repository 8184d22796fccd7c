package dev.mulberry.fix.order;

import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongConsumer;

/**
 * Finds the cancels of lost orders whose instrument a restore has removed too. The venue can never accept those, and
 * the client library would retry each until its timeout.
 */
final class LostInstruments {
    private static final int MAX_QUERIES_PER_SECOND = 256;

    private final SequencedMap<Instrument, List<Long>> cancelIdsByInstrument = new LinkedHashMap<>();
    private final VenueSession venue;

    LostInstruments(VenueSession venue) {
        this.venue = venue;
    }

    void trackCancel(FixRequest cancel) {
        listCancelIds(Objects.requireNonNull(cancel.terms()).instrument()).add(cancel.id());
    }

    /** Call once a second. {@code cancelHandler} receives the id of each such cancel, in a step of {@code steps}. */
    void checkInstruments(StepQueue steps, LongConsumer cancelHandler) {
        for (int count = 0; count < MAX_QUERIES_PER_SECOND && !cancelIdsByInstrument.isEmpty(); count++) {
            Map.Entry<Instrument, List<Long>> entry = cancelIdsByInstrument.pollFirstEntry();
            List<Long> cancelIds = entry.getValue();
            var _ = venue.getRequestStatus(entry.getKey(), cancelIds.getFirst()).exceptionally(failure -> {
                if (RequestRefusal.fromFailure(failure).getReason() == Reason.UNKNOWN_INSTRUMENT) {
                    cancelIds.forEach(cancelId -> steps.addStep(() -> cancelHandler.accept(cancelId)));
                } else {
                    steps.addStep(() -> listCancelIds(entry.getKey()).addAll(cancelIds));
                }
                return List.of();
            });
        }
    }

    private List<Long> listCancelIds(Instrument instrument) {
        return cancelIdsByInstrument.computeIfAbsent(instrument, _ -> new ArrayList<>());
    }
}
