package dev.mulberry.node.control;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.collections.LongHashSet;

/**
 * An append-only list of distinct changes. Logs are copied only in order, so every change follows all those that its
 * author had seen. Concurrent changes may stand in a different order at each site; they commute.
 */
final class ChangeLog {
    /** Identifies the first {@code count} changes of a log as a set: {@code digest} is the sum of their random ids. */
    record Prefix(int count, long digest) {
        static final Prefix EMPTY = new Prefix(0, 0);

        Prefix withChange(Change change) {
            return new Prefix(count + 1, digest + change.getId());
        }
    }

    private final List<Change> changes = new ArrayList<>();
    private final List<Prefix> prefixes = new ArrayList<>(List.of(Prefix.EMPTY));
    private final LongHashSet changeIds = new LongHashSet();
    private final ReferencePricePruner pruner = new ReferencePricePruner();

    /** Returns false, and changes nothing, if the log already has {@code change}. */
    boolean appendChange(Change change) {
        if (!changeIds.add(change.getId())) {
            return false;
        }
        prefixes.add(getHead().withChange(change));
        changes.add(change);
        pruner.onChangeAppended(changes);
        return true;
    }

    List<Change> getChanges() {
        return Collections.unmodifiableList(changes);
    }

    Prefix getHead() {
        return prefixes.getLast();
    }

    boolean containsChange(long changeId) {
        return changeIds.contains(changeId);
    }

    /** Searches from the end, for a change that the log contains. */
    int findLastIndex(long changeId) {
        int index = changes.size() - 1;
        while (changes.get(index).getId() != changeId) {
            index--;
        }
        return index;
    }

    boolean startsWith(Prefix prefix) {
        return prefix.count() >= 0
                && prefix.count() < prefixes.size()
                && prefixes.get(prefix.count()).equals(prefix);
    }
}
