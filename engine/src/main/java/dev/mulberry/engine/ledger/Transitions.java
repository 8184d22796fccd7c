package dev.mulberry.engine.ledger;

import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/**
 * The log of the changes that concern every posting at once.
 *
 * <p>None may scan the shard in one step. So each row remembers how many transitions it has seen and catches up when it
 * is next used, and a background scan visits the rest. The log grows by one cell per partition or lost site.
 */
public final class Transitions {
    /** The site's reserve goes to its peers. */
    static final int KIND_FENCE = 0;

    /** The retired site's log closes: its reserve goes to its peers, and its share into doubt. */
    static final int KIND_CLOSURE = 1;

    /** The site's reserve counts as its share, because it may have released all of it without a peer. */
    static final int KIND_RESERVE_RELEASE = 2;

    private static final int PENDING_SCAN_RULES_VERSION = 5;

    private static final int SITE = 0;
    private static final int KIND = 1;

    private final Table table;
    private final Controls controls;
    private int count;
    private long pendingScan;

    /** Valid during one entry, so not part of the state. */
    private int passedPostingCount;

    Transitions(StateStore store, Controls controls) {
        this.controls = controls;
        store.addScalar("transitions.pendingScan", () -> pendingScan, value -> pendingScan = value);
        table = store.createTable("transitions.table", 1);
        store.addScalar("transitions.count", () -> count, value -> count = (int) value);
    }

    public int getCount() {
        return count;
    }

    /** Returns whether a posting may have a transition to apply, so that the sums of its book lack reclaimed quota. */
    public boolean isScanPending() {
        return pendingScan != 0;
    }

    public void beginEntry() {
        passedPostingCount = 0;
    }

    /** Records that an order has passed a posting in a walk that it needs only while {@link #isScanPending}. */
    public void recordPassedPosting() {
        passedPostingCount++;
    }

    /** Returns the number of calls of {@link #recordPassedPosting} in this entry. */
    public int getPassedPostingCount() {
        return passedPostingCount;
    }

    /** Records that every posting has applied every transition. */
    public void completeScan() {
        pendingScan = 0;
    }

    void append(int site, int kind) {
        if (controls.getRulesVersion() >= PENDING_SCAN_RULES_VERSION) {
            pendingScan = 1;
        }
        table.setInt(getCount(), SITE, site);
        table.setInt(getCount(), KIND, kind);
        count++;
    }

    int getSite(int transition) {
        return table.getInt(transition, SITE);
    }

    int getKind(int transition) {
        return table.getInt(transition, KIND);
    }

    boolean isClosure(int transition) {
        return getKind(transition) == KIND_CLOSURE;
    }

    /** Returns whether the log of {@code site} was closed after the first {@code seenCount} transitions. */
    public boolean hasClosure(int site, int seenCount) {
        for (int transition = seenCount; transition < getCount(); transition++) {
            if (isClosure(transition) && getSite(transition) == site) {
                return true;
            }
        }
        return false;
    }

    /** Returns the site that now has the roles that {@code site} had after the first {@code seenCount} transitions. */
    public int resolveSuccessor(int site, int seenCount) {
        int successor = site;
        for (int transition = seenCount; transition < getCount(); transition++) {
            if (isClosure(transition) && getSite(transition) == successor) {
                successor = Sites.getFirstPeer(successor);
            }
        }
        return successor;
    }
}
