package dev.mulberry.client.session;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.RequestIdOrder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The latest accepted mass cancel of each scope. A mass cancel has no final report, but the next one of its scope supersedes it. */
final class AcceptedMassCancels {
    /** Over a millisecond, so that a clock that runs 0.1% fast overstates no age. */
    private static final long NANOS_PER_AGE_MILLI = 1_001_000;

    private record Acceptance(MassCancel massCancel, long timeNanos, long initialAgeMillis) {}

    private final Map<Optional<Instrument>, Acceptance> acceptancesByScope = new LinkedHashMap<>();
    private final LongSupplier nanoClock;

    AcceptedMassCancels(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void addMassCancel(MassCancel massCancel, long ageNanos) {
        acceptancesByScope.merge(
                Optional.ofNullable(massCancel.instrument()),
                new Acceptance(massCancel, nanoClock.getAsLong(), TimeUnit.NANOSECONDS.toMillis(ageNanos)),
                (known, accepted) -> massCancel.equals(known.massCancel)
                                || RequestIdOrder.isEarlier(massCancel.requestId(), known.massCancel.requestId())
                        ? known
                        : accepted);
    }

    boolean isLatest(MassCancel massCancel) {
        return findAcceptance(massCancel).isPresent();
    }

    /** Returns the time since {@code massCancel} was first accepted, or 0 if that is unknown. */
    long getAgeMillis(MassCancel massCancel) {
        return findAcceptance(massCancel)
                .map(acceptance -> acceptance.initialAgeMillis + getMillisSince(acceptance.timeNanos))
                .orElse(0L);
    }

    /** Returns the source of the age of a mass cancel that was accepted {@code ageNanos} ago. */
    LongSupplier createAgeSource(long ageNanos) {
        long acceptanceNanos = nanoClock.getAsLong();
        return () -> TimeUnit.NANOSECONDS.toMillis(ageNanos) + getMillisSince(acceptanceNanos);
    }

    void forEach(Consumer<MassCancel> action) {
        acceptancesByScope.values().forEach(acceptance -> action.accept(acceptance.massCancel));
    }

    private long getMillisSince(long timeNanos) {
        return (nanoClock.getAsLong() - timeNanos) / NANOS_PER_AGE_MILLI;
    }

    private Optional<Acceptance> findAcceptance(MassCancel massCancel) {
        return Optional.ofNullable(acceptancesByScope.get(Optional.ofNullable(massCancel.instrument())))
                .filter(acceptance -> acceptance.massCancel.equals(massCancel));
    }
}
