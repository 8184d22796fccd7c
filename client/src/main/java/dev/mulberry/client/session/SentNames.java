package dev.mulberry.client.session;

import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.WithdrawRequestEncoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The requests that mass cancels have named on one connection. Each is named once for the mass cancels of one scope,
 * whose answers normally arrive in order. A node reports a refused name only to the copy that it preceded, so the
 * acceptance of a copy that omitted a name counts only after the acceptance of the copy that wrote it.
 */
final class SentNames {
    private enum State {
        UNANSWERED,
        APPLIED,
        /** A later copy must write the names again. */
        VOID
    }

    /** The names of one copy of a mass cancel. */
    static final class Batch {
        /** The batches that hold the names which this one omits. */
        private final Set<Batch> dependencies = new HashSet<>();

        private State state = State.UNANSWERED;

        void onRefused() {
            state = State.VOID;
            dependencies.clear();
        }

        /** Records the acceptance of the copy, and returns whether the site has applied the omitted names too. */
        boolean onAccepted() {
            state = state == State.VOID ? State.VOID : State.APPLIED;
            dependencies.removeIf(batch -> batch.state == State.APPLIED);
            boolean isComplete = dependencies.isEmpty();
            dependencies.forEach(batch -> batch.state = State.VOID);
            dependencies.clear();
            return isComplete;
        }
    }

    private record Name(long requestId, int instrumentId, boolean atAllSites, boolean forAllInstruments) {}

    /** A request has a name for each of two scopes. The rest is slack, so that {@link #limitSize} rarely clears. */
    private static final int MAX_NAMES_PER_TARGET = 4;

    private final Map<Name, Batch> batchesByName = new HashMap<>();

    /** Writes a name into {@code batch}, unless an earlier batch that may be applied has it. */
    void writeName(
            Batch batch, Request massCancel, long requestId, int instrumentId, boolean atAllSites, FrameWriter writer) {
        Name name = new Name(requestId, instrumentId, atAllSites, massCancel.instrument() == null);
        Batch earlier = batchesByName.get(name);
        if (earlier == null || earlier.state == State.VOID) {
            batchesByName.put(name, batch);
            writer.endFrame(writer.beginFrame(new WithdrawRequestEncoder())
                    .massCancelId(massCancel.requestId())
                    .instrumentId(instrumentId)
                    .targetRequestId(requestId)
                    .atAllSites(Protocol.encodeBoolean(atAllSites)));
        } else if (!earlier.equals(batch)) {
            batch.dependencies.add(earlier);
        }
    }

    /**
     * Bounds the memory by the {@code targetCount} requests that still need names. A forgotten name is written again.
     */
    void limitSize(int targetCount) {
        if (batchesByName.size() > (long) MAX_NAMES_PER_TARGET * targetCount) {
            clear();
        }
    }

    void clear() {
        batchesByName.clear();
    }
}
