package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryEvent.NO_KEY;

import org.agrona.collections.MutableBoolean;

/**
 * A block's Bloom filter over its account and instrument keys, which lets a filtered read skip the block without
 * decompressing it. The bit positions are part of the disk format.
 */
final class KeyFilter {
    private static final int BITS_PER_EVENT = 12;
    private static final int PROBE_COUNT = 4;
    private static final long ACCOUNT = 1L << Integer.SIZE;
    private static final long INSTRUMENT = 2L << Integer.SIZE;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final byte[] bits;

    KeyFilter(byte[] bits) {
        this.bits = bits;
    }

    static int computeSizeBytes(int eventCount) {
        return Math.ceilDiv(eventCount * BITS_PER_EVENT, Byte.SIZE);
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
        for (int probe = 0; key != NO_KEY && probe < PROBE_COUNT; probe++) {
            int bitIndex = computeBitIndex(kind, key, probe);
            bits[bitIndex / Byte.SIZE] |= (byte) (1 << (bitIndex % Byte.SIZE));
        }
    }

    private boolean mayContain(long kind, int key) {
        for (int probe = 0; key != NO_KEY && probe < PROBE_COUNT; probe++) {
            int bitIndex = computeBitIndex(kind, key, probe);
            if ((bits[bitIndex / Byte.SIZE] & (1 << (bitIndex % Byte.SIZE))) == 0) {
                return false;
            }
        }
        return true;
    }

    private int computeBitIndex(long kind, int key, int probe) {
        long hash = ((kind | Integer.toUnsignedLong(key)) * PROBE_COUNT + probe) * MULTIPLIER;
        hash = (hash ^ (hash >>> Integer.SIZE)) * MULTIPLIER;
        return (int) Math.unsignedMultiplyHigh(hash, (long) bits.length * Byte.SIZE);
    }
}
