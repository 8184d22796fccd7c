package dev.mulberry.client.session;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The accepted mass cancels that a session repeats on each new connection. A mass cancel has no final report, so it is
 * kept until a later one with its sender id supersedes it.
 */
final class AcceptedMassCancels {
    /** A shard distinguishes no more than this many mass cancels of one scope. */
    private static final int MAX_COUNT_PER_SCOPE = 8;

    record Acceptance(MassCancel massCancel, long senderId, boolean isForeign) {
        boolean supersedes(Acceptance other) {
            return senderId != Protocol.NO_SENDER_ID
                    && senderId == other.senderId
                    && massCancel.requestId() > other.massCancel.requestId();
        }
    }

    private final Map<Optional<Instrument>, List<Acceptance>> acceptancesByScope = new LinkedHashMap<>();

    void addAcceptance(Acceptance added) {
        MassCancel massCancel = added.massCancel;
        List<Acceptance> acceptances = acceptancesByScope.computeIfAbsent(
                Optional.ofNullable(massCancel.instrument()), unused -> new ArrayList<>());
        if (acceptances.stream()
                .anyMatch(known -> known.massCancel.isSameRequest(massCancel) || known.supersedes(added))) {
            return;
        }
        acceptances.removeIf(added::supersedes);
        acceptances.add(added);
        if (acceptances.size() > MAX_COUNT_PER_SCOPE) {
            acceptances.remove(0);
        }
    }

    Optional<Acceptance> findAcceptance(MassCancel massCancel) {
        return acceptancesByScope.getOrDefault(Optional.ofNullable(massCancel.instrument()), List.of()).stream()
                .filter(acceptance -> acceptance.massCancel.isSameRequest(massCancel))
                .findFirst();
    }

    List<Acceptance> listAcceptances() {
        return acceptancesByScope.values().stream().flatMap(List::stream).toList();
    }
}
