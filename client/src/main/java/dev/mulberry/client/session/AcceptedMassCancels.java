package dev.mulberry.client.session;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.RequestIdOrder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The latest accepted mass cancel of each scope. A mass cancel has no final report, but the next one of its scope supersedes it. */
final class AcceptedMassCancels {
    /** Over a millisecond, so that a clock that runs 0.1% fast overstates no age. */
    private static final long NANOS_PER_AGE_MILLI = 1_001_000;

    private record Acceptance(MassCancel massCancel, long timeNanos) {}

    private final Map<Optional<Instrument>, Acceptance> acceptancesByScope = new LinkedHashMap<>();
    private final LongSupplier nanoClock;

    AcceptedMassCancels(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void addMassCancel(MassCancel massCancel) {
        acceptancesByScope.merge(
                Optional.ofNullable(massCancel.instrument()),
                new Acceptance(massCancel, nanoClock.getAsLong()),
                (known, accepted) -> massCancel.equals(known.massCancel)
                                || RequestIdOrder.isEarlier(massCancel.requestId(), known.massCancel.requestId())
                        ? known
                        : accepted);
    }

    /** Returns the time since {@code massCancel} was first accepted, or 0 if that is unknown. */
    long getAgeMillis(MassCancel massCancel) {
        Acceptance acceptance = acceptancesByScope.get(Optional.ofNullable(massCancel.instrument()));
        return acceptance != null && acceptance.massCancel.equals(massCancel)
                ? (nanoClock.getAsLong() - acceptance.timeNanos) / NANOS_PER_AGE_MILLI
                : 0;
    }

    void forEach(Consumer<MassCancel> action) {
        acceptancesByScope.values().forEach(acceptance -> action.accept(acceptance.massCancel));
    }
}
