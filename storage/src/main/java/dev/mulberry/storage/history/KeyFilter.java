package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryEvent.NO_KEY;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.collections.MutableBoolean;

/**
 * A block's Bloom filter over its account and instrument keys, which lets a filtered read skip the block without
 * decompressing it. All bits of a key share one word. Their positions are part of the disk format.
 */
final class KeyFilter {
    private static final int BITS_PER_EVENT = 12;

    private static final long ACCOUNT = 1L << Integer.SIZE;
    private static final long INSTRUMENT = 2L << Integer.SIZE;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final ByteBuffer words;

    KeyFilter(byte[] bits) {
        words = ByteBuffer.wrap(bits).order(ByteOrder.LITTLE_ENDIAN);
    }

    static int computeSizeBytes(int eventCount) {
        return Math.ceilDiv(eventCount * BITS_PER_EVENT, Long.SIZE) * Long.BYTES;
    }

    void addKeys(HistoryEvent event) {
        addKey(ACCOUNT, event.getFirstAccount());
        addKey(ACCOUNT, event.getSecondAccount());
        addKey(INSTRUMENT, event.getInstrument());
    }

    boolean mayMatch(HistoryQuery query) {
        MutableBoolean mayContainAccount = new MutableBoolean(query.accounts().isEmpty());
        // Unlike the set's iterator, forEachInt keeps no state in the set, which the loop may be reading too.
        query.accounts()
                .forEachInt(account -> mayContainAccount.set(mayContainAccount.get() || mayContain(ACCOUNT, account)));
        return mayContainAccount.get() && mayContain(INSTRUMENT, query.instrument());
    }

    private void addKey(long kind, int key) {
        if (key != NO_KEY) {
            long hash = hashKey(kind, key);
            int offset = computeWordOffset(hash);
            words.putLong(offset, words.getLong(offset) | computeMask(hash));
        }
    }

    private boolean mayContain(long kind, int key) {
        long hash = hashKey(kind, key);
        return key == NO_KEY || (~words.getLong(computeWordOffset(hash)) & computeMask(hash)) == 0;
    }

    private int computeWordOffset(long hash) {
        return Long.BYTES * (int) Math.unsignedMultiplyHigh(hash, words.capacity() / Long.BYTES);
    }

    /** Selects four bits, each by six bits of the hash. */
    private static long computeMask(long hash) {
        return (1L << (hash >>> 16)) | (1L << (hash >>> 22)) | (1L << (hash >>> 28)) | (1L << (hash >>> 34));
    }

    private static long hashKey(long kind, int key) {
        long hash = (kind | Integer.toUnsignedLong(key)) * MULTIPLIER;
        return (hash ^ (hash >>> Integer.SIZE)) * MULTIPLIER;
    }
}
