package dev.mulberry.engine.ledger;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The postings whose reductions are pending, which have no weight in their books' trees. It is derived from their
 * flags, and so not part of the state.
 */
public final class FrozenPostings {
    public record Entry(long rank, int posting) {}

    private static final Comparator<Entry> BEST_FIRST =
            Comparator.comparingLong(Entry::rank).thenComparingInt(Entry::posting);

    private final Int2ObjectHashMap<NavigableSet<Entry>> entriesByBook = new Int2ObjectHashMap<>();

    /** Spares each order the cache misses of an empty map. */
    private boolean isEmpty = true;

    FrozenPostings() {}

    public boolean containsBook(int book) {
        return !isEmpty && entriesByBook.containsKey(book);
    }

    /** Returns the book's frozen postings, best price first. */
    public Iterable<Entry> listEntries(int book) {
        Set<Entry> entries = entriesByBook.get(book);
        return entries == null ? Set.of() : entries;
    }

    void addPosting(int book, long rank, int posting) {
        entriesByBook
                .computeIfAbsent(book, (int _) -> new TreeSet<>(BEST_FIRST))
                .add(new Entry(rank, posting));
        isEmpty = false;
    }

    void removePosting(int book, long rank, int posting) {
        Set<Entry> entries = entriesByBook.get(book);
        if (entries != null && entries.remove(new Entry(rank, posting)) && entries.isEmpty()) {
            entriesByBook.remove(book);
            isEmpty = entriesByBook.isEmpty();
        }
    }
}
