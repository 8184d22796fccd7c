package dev.mulberry.engine.site;

import dev.mulberry.engine.state.IntMap;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.protocol.Protocol;
import java.util.Arrays;

/**
 * Counts, for the venue and for each instrument, the halts and resumes that took effect while the shard could log no
 * event.
 */
public final class UnloggedHalts {
    public static final int FIRST_RULES_VERSION = 5;

    private final IntMap changeCounts;

    UnloggedHalts(StateStore store) {
        changeCounts = new IntMap(store, "controls.unloggedHalts");
    }

    public boolean isEmpty() {
        return changeCounts.isEmpty();
    }

    public void addChange(int instrumentId) {
        changeCounts.put(getKey(instrumentId), changeCounts.get(getKey(instrumentId)) + 1);
    }

    public int[] getInstrumentIds() {
        return Arrays.stream(changeCounts.getSortedKeys())
                .map(key -> key + Protocol.ALL_INSTRUMENTS)
                .toArray();
    }

    /** Returns the number of changes of {@code instrumentId}, and resets it. */
    public int removeChanges(int instrumentId) {
        int changeCount = changeCounts.get(getKey(instrumentId));
        changeCounts.put(getKey(instrumentId), 0);
        return changeCount;
    }

    private static int getKey(int instrumentId) {
        return instrumentId - Protocol.ALL_INSTRUMENTS;
    }
}
