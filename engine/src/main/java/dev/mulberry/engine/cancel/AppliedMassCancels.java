package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowMeter;
import dev.mulberry.engine.state.SmallTable;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;
import org.agrona.collections.LongLongConsumer;

/**
 * The latest mass cancels of each scope, and the index of each site's copy of them. From those indexes and a site's
 * IMPORTED events, it tells whether that site had a mass cancel at the end of its imported log.
 *
 * <p>A mass cancel supersedes its sender's lower ones, so a sender needs one slot. When the slots are full, the oldest
 * is merged into the overflow slot of the sites that logged it, which keeps only the highest index of each. A site then
 * counts as lacking all of that slot's mass cancels until it has imported one of those indexes.
 *
 * <p>A scope is named by its row in {@link CancelScopes}. Only a logged or imported event may fill a slot.
 */
public final class AppliedMassCancels implements Withdrawals.ScopeAttachment {
    /** The sender of a mass cancel that supersedes no other. */
    public static final long NO_SENDER = 0;

    /** In place of a request id. */
    static final long NO_MASS_CANCEL = 0;

    static final int SLOT_COUNT = 8;

    /** Overflow slots follow the others, one for each set of origins that is not empty. */
    private static final int OVERFLOW_SLOT_COUNT = (1 << MAX_SITE_COUNT) - 1;

    private static final int NO_SLOT = -1;

    private static final RowLayout SLOT_LAYOUT = new RowLayout();
    private static final int REQUEST_ID = SLOT_LAYOUT.addLong();
    private static final int SENDER_ID = SLOT_LAYOUT.addLong();

    /** By origin: the index of its first copy, or 0. */
    private static final int COPY_INDEXES = SLOT_LAYOUT.addLongs(MAX_SITE_COUNT);

    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int USED_SLOT_COUNT = LAYOUT.addInt();

    /** The oldest first. */
    private static final int SLOTS = LAYOUT.addLongs((SLOT_COUNT + OVERFLOW_SLOT_COUNT) * SLOT_LAYOUT.getWidth());

    private final CancelScopes scopes;
    private final RowMeter meter;
    private final KeyedRows rows;
    private final Table table;
    private final OriginLogs logs;
    private final Membership membership;

    /** By origin: the index of its last copy that took a slot, in any scope. */
    private final SmallTable lastCopyIndexes;

    public AppliedMassCancels(ShardState state) {
        StateStore store = state.store();
        rows = new KeyedRows(store, "appliedMassCancels", LAYOUT);
        table = rows.getTable();
        scopes = state.withdrawals().getScopes();
        meter = store.getRowMeter();
        meter.addPool(rows, row -> scopes.getAccountId((int) rows.getFirstKey(row)));
        lastCopyIndexes = store.createSmallTable("appliedMassCancels.lastCopyIndexes", MAX_SITE_COUNT, 1);
        logs = state.logs();
        membership = state.membership();
    }

    /** Returns whether a slot of {@code scope}, which may be {@code NO_ROW}, has {@code requestId}. */
    public boolean containsId(int scope, long requestId) {
        return findSlot(findRow(scope), requestId) != NO_SLOT;
    }

    /** Returns the request id in the slot of {@code senderId}, or {@link #NO_MASS_CANCEL}. */
    long findLatestId(int scope, long senderId) {
        int row = findRow(scope);
        long latestId = NO_MASS_CANCEL;
        for (int slot = 0; senderId != NO_SENDER && slot < countSlots(row); slot++) {
            if (getCell(row, slot, SENDER_ID) == senderId) {
                latestId = Math.max(latestId, getCell(row, slot, REQUEST_ID));
            }
        }
        return latestId;
    }

    /** Gives a slot to the last event of {@code origin}, which is the first copy of its mass cancel at this site. */
    void addMassCancel(int scope, int origin, long requestId, long senderId) {
        int row = findRow(scope);
        if (row == NO_ROW) {
            row = rows.insertRow(scope, 0);
            meter.addRows(scopes.getAccountId(scope), 1);
        }
        removeSupersededSlots(row, requestId, senderId);
        if (countSlots(row) == SLOT_COUNT) {
            overflowOldestSlot(row);
        }
        int slot = countSlots(row);
        table.setInt(row, USED_SLOT_COUNT, slot + 1);
        setCell(row, slot, REQUEST_ID, requestId);
        setCell(row, slot, SENDER_ID, senderId);
        setCell(row, slot, COPY_INDEXES + origin, logs.getLastIndex(origin));
        lastCopyIndexes.set(origin, 0, logs.getLastIndex(origin));
    }

    /** Records that the last event of {@code origin} is another copy of {@code requestId}, if a slot has that id. */
    public void recordCopy(int scope, int origin, long requestId, long senderId) {
        int row = findRow(scope);
        int slot = findSlot(row, requestId);
        if (slot == NO_SLOT) {
            return;
        }
        if (getCell(row, slot, COPY_INDEXES + origin) == 0) {
            setCell(row, slot, COPY_INDEXES + origin, logs.getLastIndex(origin));
        }
        if (getCell(row, slot, SENDER_ID) == NO_SENDER) {
            setCell(row, slot, SENDER_ID, senderId);
        }
        removeSupersededSlots(row, requestId, senderId);
    }

    /** Returns whether {@code site} has imported the first copy of every mass cancel of every scope. */
    boolean hasImportedAll(int site) {
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            if (logs.getImportedIndex(site, origin) < lastCopyIndexes.get(origin, 0)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the id of a mass cancel of {@code scope} that {@code site} lacks, or {@link #NO_MASS_CANCEL}. */
    long findMissingId(int scope, int site) {
        int row = findRow(scope);
        for (int slot = 0; row != NO_ROW && slot < SLOT_COUNT + OVERFLOW_SLOT_COUNT; slot++) {
            if (getCell(row, slot, REQUEST_ID) != NO_MASS_CANCEL && !hasCopy(row, slot, site)) {
                return getCell(row, slot, REQUEST_ID);
            }
        }
        return NO_MASS_CANCEL;
    }

    /** Returns whether the log of {@code site} has a copy of {@code requestId}, which a slot must have to count. */
    boolean hasLoggedCopy(int scope, int site, long requestId) {
        int row = findRow(scope);
        int slot = findSlot(row, requestId);
        return slot != NO_SLOT && getCell(row, slot, COPY_INDEXES + site) > 0;
    }

    /** Passes to {@code consumer} the request id and sender of each slot that {@code site} lacks, the oldest first. */
    public void visitMissingSlots(int scope, int site, LongLongConsumer consumer) {
        int row = findRow(scope);
        for (int slot = 0; slot < countSlots(row); slot++) {
            if (!hasCopy(row, slot, site)) {
                consumer.accept(getCell(row, slot, REQUEST_ID), getCell(row, slot, SENDER_ID));
            }
        }
    }

    /** This site counts too, because a replacement imports its predecessor's postings. */
    @Override
    public boolean awaitsAcknowledgement(int scope) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (Sites.contains(membership.getLoggingSites(), site) && findMissingId(scope, site) != NO_MASS_CANCEL) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void deleteScope(int scope) {
        int row = findRow(scope);
        if (row != NO_ROW) {
            rows.deleteRow(row);
            meter.addRows(scopes.getAccountId(scope), -1);
        }
    }

    /** Returns whether {@code site} has logged or imported a copy. */
    private boolean hasCopy(int row, int slot, int site) {
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            long copyIndex = getCell(row, slot, COPY_INDEXES + origin);
            if (copyIndex > 0 && logs.getImportedIndex(site, origin) >= copyIndex) {
                return true;
            }
        }
        return false;
    }

    private void removeSupersededSlots(int row, long requestId, long senderId) {
        for (int slot = countSlots(row) - 1; senderId != NO_SENDER && slot >= 0; slot--) {
            if (getCell(row, slot, SENDER_ID) == senderId && getCell(row, slot, REQUEST_ID) < requestId) {
                removeSlot(row, slot);
            }
        }
    }

    private void overflowOldestSlot(int row) {
        int origins = Sites.EMPTY_SET;
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            origins |= getCell(row, 0, COPY_INDEXES + origin) > 0 ? Sites.toSet(origin) : Sites.EMPTY_SET;
        }
        int overflowSlot = SLOT_COUNT + origins - 1;
        setCell(row, overflowSlot, REQUEST_ID, getCell(row, 0, REQUEST_ID));
        for (int field = COPY_INDEXES; field < COPY_INDEXES + MAX_SITE_COUNT; field++) {
            setCell(row, overflowSlot, field, Math.max(getCell(row, 0, field), getCell(row, overflowSlot, field)));
        }
        removeSlot(row, 0);
    }

    /** Moves the later slots down, and clears the last. */
    private void removeSlot(int row, int removedSlot) {
        int lastSlot = countSlots(row) - 1;
        for (int slot = removedSlot; slot <= lastSlot; slot++) {
            for (int field = 0; field < SLOT_LAYOUT.getWidth(); field++) {
                setCell(row, slot, field, slot == lastSlot ? 0 : getCell(row, slot + 1, field));
            }
        }
        table.setInt(row, USED_SLOT_COUNT, lastSlot);
    }

    private int findRow(int scope) {
        return scope == NO_ROW ? NO_ROW : rows.findRow(scope, 0);
    }

    private int findSlot(int row, long requestId) {
        for (int slot = 0; slot < countSlots(row); slot++) {
            if (getCell(row, slot, REQUEST_ID) == requestId) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    private int countSlots(int row) {
        return row == NO_ROW ? 0 : table.getInt(row, USED_SLOT_COUNT);
    }

    private long getCell(int row, int slot, int field) {
        return table.get(row, SLOTS + slot * SLOT_LAYOUT.getWidth() + field);
    }

    private void setCell(int row, int slot, int field, long value) {
        table.set(row, SLOTS + slot * SLOT_LAYOUT.getWidth() + field, value);
    }
}
