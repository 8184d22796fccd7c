package dev.mulberry.fix.order;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.fix.loop.GroupCommit;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.protocol.Instrument;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the latest accepted mass cancel of each scope open, and repeats it at each logon. A mass cancel has no final report, so
 * nothing shows that it reached the other sites before its own was lost.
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

    /** Stores the time of this site's acceptance. Until {@link #recordAnswer}, a logon treats it like that of a relay. */
    void recordAcceptance(long requestId) {
        orders.findOpenRequest(requestId)
                .filter(request -> !request.isAcceptedMassCancel())
                .ifPresent(request -> orders.addRequest(request.withRelayTime(readClockMicros())));
    }

    void recordAnswer(long requestId) {
        FixRequest massCancel = orders.findRequest(requestId).orElseThrow();
        orders.addRequest(massCancel.withAcceptance(
                massCancel.isCoveredByRelay() ? massCancel.relayMicros() : readClockMicros()));
        closeSuperseded(massCancel);
    }

    /** Returns a task that stores another site's acceptance with {@code massCancel}, and with the earlier mass cancels that it covers. */
    PagedTask recordRelay(MassCancel massCancel) {
        long timeMicros = readClockMicros();
        return orders.scanOpenRequests(request -> {
            boolean inScope = request.terms() == null
                    ? massCancel.instrument() == null
                    : request.terms().isInScope(massCancel.instrument());
            if (inScope
                    && request.id() <= massCancel.requestId()
                    && request.kind() == FixRequest.Kind.MASS_CANCEL
                    && !request.isCoveredByRelay()) {
                orders.addRequest(request.withRelayTime(timeMicros));
            }
        });
    }

    /** Gives the client library the age of {@code massCancel}. The caller then sends it, because a repeat gets no answer. */
    void restoreRelayAge(FixRequest massCancel) {
        sendRepeat(massCancel, computeAge(massCancel.relayMicros()));
    }

    void repeatMassCancel(FixRequest massCancel) {
        Duration age = computeAge(massCancel.acceptanceMicros());
        if (age.compareTo(OrderStore.RETENTION) > 0) {
            orders.closeRequest(massCancel.id());
        } else {
            closeSuperseded(massCancel);
            sendRepeat(massCancel, age);
        }
    }

    private void sendRepeat(FixRequest massCancel, Duration age) {
        commit.deferOutput(() -> venue.repeatMassCancel(new MassCancel(massCancel.id(), massCancel.getScope()), age));
    }

    private void closeSuperseded(FixRequest massCancel) {
        requestIdsByScope.merge(Optional.ofNullable(massCancel.getScope()), massCancel.id(), (knownId, addedId) -> {
            orders.closeRequest(Math.min(knownId, addedId));
            return Math.max(knownId, addedId);
        });
    }

    private static Duration computeAge(long timeMicros) {
        return Duration.of(Math.max(0, readClockMicros() - timeMicros), ChronoUnit.MICROS);
    }

    private static long readClockMicros() {
        return TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    }
}
