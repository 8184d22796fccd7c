package dev.mulberry.node.feed;

import java.util.Arrays;

/**
 * One bit for each pair of an account and a <em>slot</em>. An account's bits are adjacent, so one read finds up to 64
 * slots, and three slots take only four bits per account. Account ids start at {@link ReportWriter#ALL_ACCOUNTS}.
 */
final class AccountMatrix {
    private static final int WORD_SHIFT = Integer.numberOfTrailingZeros(Long.SIZE);

    private final int slotShift;
    private final long rowMask;
    private long[] words = new long[1];

    /** {@code slotCount} is a power of two. */
    AccountMatrix(int slotCount) {
        slotShift = Integer.numberOfTrailingZeros(slotCount);
        rowMask = slotCount < Long.SIZE ? (1L << slotCount) - 1 : -1L;
    }

    int getSlotCount() {
        return 1 << slotShift;
    }

    /** Returns the account's bits of the 64 slots from {@code firstSlot}, which is a multiple of 64. */
    long getSlotMask(int accountId, int firstSlot) {
        long bitIndex = getBitIndex(accountId, firstSlot);
        long wordIndex = bitIndex >>> WORD_SHIFT;
        return wordIndex < words.length ? (words[(int) wordIndex] >>> bitIndex) & rowMask : 0;
    }

    void setBit(int accountId, int slot, boolean value) {
        long bitIndex = getBitIndex(accountId, slot);
        int wordIndex = Math.toIntExact(bitIndex >>> WORD_SHIFT);
        if (value && wordIndex >= words.length) {
            words = Arrays.copyOf(words, wordIndex + wordIndex / 4 + 1);
        }
        if (value) {
            words[wordIndex] |= 1L << bitIndex;
        } else if (wordIndex < words.length) {
            words[wordIndex] &= ~(1L << bitIndex);
        }
    }

    /** Clears the bits of {@code slot} for all accounts. */
    void clearSlot(int slot) {
        long slotBits = 0;
        for (int bit = slot % Long.SIZE; bit < Long.SIZE; bit += getSlotCount()) {
            slotBits |= 1L << bit;
        }
        int wordsPerRow = Math.max(1, getSlotCount() / Long.SIZE);
        for (int wordIndex = slot / Long.SIZE; wordIndex < words.length; wordIndex += wordsPerRow) {
            words[wordIndex] &= ~slotBits;
        }
    }

    AccountMatrix copyWithDoubledSlots() {
        AccountMatrix copy = new AccountMatrix(2 * getSlotCount());
        for (int wordIndex = words.length - 1; wordIndex >= 0; wordIndex--) {
            for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                long bitIndex = ((long) wordIndex << WORD_SHIFT) + Long.numberOfTrailingZeros(word);
                int accountId = (int) (bitIndex >>> slotShift) + ReportWriter.ALL_ACCOUNTS;
                copy.setBit(accountId, (int) (bitIndex & (getSlotCount() - 1)), true);
            }
        }
        return copy;
    }

    private long getBitIndex(int accountId, int slot) {
        return (((long) accountId - ReportWriter.ALL_ACCOUNTS) << slotShift) + slot;
    }
}
