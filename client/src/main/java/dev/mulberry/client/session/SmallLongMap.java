package dev.mulberry.client.session;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A map that holds one entry in its own fields. Most sessions have at most one open request, and a hash table costs a
 * session that is out of the processor's cache three dependent misses. See journal/measurements/client-cpu.md.
 */
public final class SmallLongMap<V> {
    private long inlineKey;
    private @Nullable V inlineValue;

    /** The other entries. It is not read while {@link #overflowSize} is 0. */
    private @Nullable Long2ObjectHashMap<V> overflow;

    private int overflowSize;

    public int size() {
        return overflowSize + (inlineValue == null ? 0 : 1);
    }

    public boolean isEmpty() {
        return size() == 0;
    }

    public @Nullable V get(long key) {
        if (isInline(key)) {
            return inlineValue;
        }
        return overflowSize == 0 ? null : getOverflow().get(key);
    }

    /** Returns the previous value of {@code key}. */
    public @Nullable V put(long key, V value) {
        V previous = remove(key);
        if (inlineValue == null) {
            inlineKey = key;
            inlineValue = value;
        } else {
            getOverflow().put(key, value);
            overflowSize++;
        }
        return previous;
    }

    public @Nullable V remove(long key) {
        V removed = null;
        if (isInline(key)) {
            removed = inlineValue;
            inlineValue = null;
        } else if (overflowSize > 0) {
            removed = getOverflow().remove(key);
            overflowSize = getOverflow().size();
        }
        return removed;
    }

    public void clear() {
        inlineValue = null;
        overflow = null;
        overflowSize = 0;
    }

    /** Returns a copy, in no particular order. */
    public List<V> listValues() {
        List<V> values = overflowSize == 0
                ? new ArrayList<>()
                : new ArrayList<>(getOverflow().values());
        if (inlineValue != null) {
            values.add(inlineValue);
        }
        return values;
    }

    private boolean isInline(long key) {
        return inlineValue != null && inlineKey == key;
    }

    private Long2ObjectHashMap<V> getOverflow() {
        if (overflow == null) {
            overflow = new Long2ObjectHashMap<>();
        }
        return overflow;
    }
}
