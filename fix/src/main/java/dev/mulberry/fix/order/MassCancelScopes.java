package dev.mulberry.fix.order;

import dev.mulberry.protocol.Instrument;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Tells which of a session's requests precede one of a set of its mass cancels, within that one's scope. */
final class MassCancelScopes {
    private final Map<Optional<Instrument>, Long> highestIdsByScope = new HashMap<>();

    void addMassCancel(FixRequest massCancel) {
        highestIdsByScope.merge(Optional.ofNullable(massCancel.getScope()), massCancel.id(), Math::max);
    }

    boolean coversRequest(long requestId, Terms terms) {
        return requestId < highestIdsByScope.getOrDefault(Optional.empty(), 0L)
                || requestId < highestIdsByScope.getOrDefault(Optional.of(terms.instrument()), 0L);
    }
}
