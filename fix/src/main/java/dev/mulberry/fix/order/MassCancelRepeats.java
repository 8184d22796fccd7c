package dev.mulberry.fix.order;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.fix.loop.GroupCommit;
import dev.mulberry.protocol.Instrument;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the latest accepted mass cancel of each scope open, and repeats it at each logon. A mass cancel has no final
 * report, so nothing shows that it reached the other sites before its own was lost.
 */
final class MassCancelRepeats {
    private final Map<Optional<Instrument>, Long> requestIdsByScope = new HashMap<>();
    private final VenueSession venue;
    private final OrderStore orders;
    private final GroupCommit commit;

    MassCancelRepeats(VenueSession venue, OrderStore orders, GroupCommit commit) {
        this.venue = venue;
        this.orders = orders;
        this.commit = commit;
    }

    void recordAnswer(long requestId) {
        FixRequest massCancel = orders.findRequest(requestId).orElseThrow();
        orders.addRequest(massCancel.withAcceptance(readClockMicros()));
        closeSuperseded(massCancel);
    }

    void repeatMassCancel(FixRequest massCancel) {
        if (readClockMicros() - massCancel.acceptanceMicros() > TimeUnit.MICROSECONDS.convert(OrderStore.RETENTION)) {
            orders.closeRequest(massCancel.id());
        } else {
            closeSuperseded(massCancel);
            commit.deferOutput(() -> venue.repeatMassCancel(new MassCancel(massCancel.id(), massCancel.getScope())));
        }
    }

    private void closeSuperseded(FixRequest massCancel) {
        requestIdsByScope.merge(Optional.ofNullable(massCancel.getScope()), massCancel.id(), (knownId, addedId) -> {
            orders.closeRequest(Math.min(knownId, addedId));
            return Math.max(knownId, addedId);
        });
    }

    private static long readClockMicros() {
        return TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    }
}
