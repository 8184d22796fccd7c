package dev.mulberry.testbed.market;

import dev.mulberry.protocol.Side;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The postings, or the resting orders, on one side of one instrument, linked in price-time priority. */
final class BookSide {
    /** A posting or a resting order. */
    static final class Entry {
        final int requestIndex;
        final Request request;
        final BookSide bookSide;
        long price;
        long totalQuantity;
        long filledQuantity;

        @Nullable
        Entry previous;

        @Nullable
        Entry next;

        Entry(int requestIndex, Request request, BookSide bookSide) {
            this.requestIndex = requestIndex;
            this.request = request;
            this.bookSide = bookSide;
            price = request.terms().price();
            totalQuantity = request.terms().quantity();
        }

        long getOpenQuantity() {
            return totalQuantity - filledQuantity;
        }
    }

    private final long sortKeySign;
    private @Nullable Entry first;

    // One element per price level, best price first.
    private long[] levelKeys = {};
    private Entry[] levelTails = {};
    private int levelCount;

    BookSide(Side side) {
        sortKeySign = side == Side.BUY ? -1 : 1;
    }

    @Nullable
    Entry getFirst() {
        return first;
    }

    /** Links {@code entry} after every entry of the same or a better price. */
    void insertEntry(Entry entry) {
        int level = findLevel(entry.price);
        Entry previous;
        if (level >= 0) {
            previous = levelTails[level];
        } else {
            level = -level - 1;
            previous = level == 0 ? null : levelTails[level - 1];
            insertLevel(level, entry.price);
        }
        levelTails[level] = entry;
        linkEntries(entry, previous == null ? first : previous.next);
        linkEntries(previous, entry);
    }

    /** Unlinks {@code entry} and leaves its {@code next} field intact, so that an iteration can continue from it. */
    void removeEntry(Entry entry) {
        int level = findLevel(entry.price);
        Entry previous = entry.previous;
        if (entry.next == null || entry.next.price != entry.price) {
            if (previous != null && previous.price == entry.price) {
                levelTails[level] = previous;
            } else {
                levelCount--;
                System.arraycopy(levelKeys, level + 1, levelKeys, level, levelCount - level);
                System.arraycopy(levelTails, level + 1, levelTails, level, levelCount - level);
            }
        }
        linkEntries(previous, entry.next);
    }

    private int findLevel(long price) {
        return Arrays.binarySearch(levelKeys, 0, levelCount, sortKeySign * price);
    }

    private void insertLevel(int level, long price) {
        if (levelCount == levelKeys.length) {
            levelKeys = Arrays.copyOf(levelKeys, Math.max(6, 2 * levelCount));
            levelTails = Arrays.copyOf(levelTails, levelKeys.length);
        }
        System.arraycopy(levelKeys, level, levelKeys, level + 1, levelCount - level);
        System.arraycopy(levelTails, level, levelTails, level + 1, levelCount - level);
        levelKeys[level] = sortKeySign * price;
        levelCount++;
    }

    private void linkEntries(@Nullable Entry previous, @Nullable Entry next) {
        if (previous == null) {
            first = next;
        } else {
            previous.next = next;
        }
        if (next != null) {
            next.previous = previous;
        }
    }
}
