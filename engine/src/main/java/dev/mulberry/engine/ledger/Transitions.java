package dev.mulberry.engine.ledger;

import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/**
 * The log of the two changes that concern every posting at once: a fence, and the closure of a retired site's log.
 *
 * <p>Neither may scan the shard in one step. So each row remembers how many transitions it has seen and catches up when
 * it is next used, and a background scan visits the rest. The log grows by one cell per partition or lost site.
 */
public final class Transitions {
    private static final int SITE = 0;
    private static final int CLOSURE = 1;

    private final Table table;
    private final Scalar count;

    Transitions(StateStore store) {
        table = store.createTable(1);
        count = store.createScalar();
    }

    public int getCount() {
        return count.getInt();
    }

    void append(int site, boolean closure) {
        table.setInt(getCount(), SITE, site);
        table.setInt(getCount(), CLOSURE, closure ? 1 : 0);
        count.add(1);
    }

    int getSite(int transition) {
        return table.getInt(transition, SITE);
    }

    boolean isClosure(int transition) {
        return table.getInt(transition, CLOSURE) != 0;
    }

    /** Returns the site that now has the roles that {@code site} had after the first {@code seenCount} transitions. */
    int resolveSuccessor(int site, int seenCount) {
        int successor = site;
        for (int transition = seenCount; transition < getCount(); transition++) {
            if (isClosure(transition) && getSite(transition) == successor) {
                successor = Sites.getFirstPeer(successor);
            }
        }
        return successor;
    }
}
