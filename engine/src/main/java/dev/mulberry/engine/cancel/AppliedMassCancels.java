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
import dev.mulberry.protocol.Protocol;
import org.agrona.collections.LongLongConsumer;

/**
 * The latest mass cancels of each scope, and the index of each site's copy of them. From those indexes and a site's
 * IMPORTED events, it tells whether that site had a mass cancel at the end of its imported log.
 *
 * <p>A mass cancel supersedes its sender's lower ones, so a sender needs one slot. The shard keeps as many slots as it
 * keeps ids, and beyond those the last eight of each scope. An older one is merged into the overflow slot of the sites
 * that logged it, which keeps only the highest index of each. A site then counts as lacking all of that slot's mass
 * cancels until it has imported one of those indexes, even if it has a copy of its own.
 *
 * <p>A scope is named by its row in {@link CancelScopes}. Only a logged or imported event may fill a slot.
 */
public final class AppliedMassCancels implements Withdrawals.ScopeAttachment {
    /** The sender of a mass cancel that supersedes no other. */
    public static final long NO_SENDER = 0;

    /** In place of a request id. */
    static final long NO_MASS_CANCEL = 0;

    static final int RETAINED_SLOTS_PER_SCOPE = 8;

    /** Bounds what a scan sends ahead for one scope. Older mass cancels arrive in the log. */
    private static final int MAX_VISITED_SLOT_COUNT = 64;

    /** One for each set of origins that is not empty. */
    private static final int OVERFLOW_SLOT_COUNT = (1 << MAX_SITE_COUNT) - 1;

    private static final RowLayout LAYOUT = KeyedRows.createLayout();

    /** By site: the oldest slot that it may lack, or {@code NO_ROW}. A site never loses a mass cancel. */
    private static final int UNCHECKED_SLOTS = LAYOUT.addInts(MAX_SITE_COUNT);

    private static final int OVERFLOW_IDS = LAYOUT.addLongs(OVERFLOW_SLOT_COUNT);

    /** By overflow slot and origin. */
    private static final int OVERFLOW_INDEXES = LAYOUT.addLongs(OVERFLOW_SLOT_COUNT * MAX_SITE_COUNT);

    private final CancelScopes scopes;
    private final RowMeter meter;
    private final KeyedRows rows;
    private final Table table;
    private final MassCancelSlots slots;
    private final FinishedMassCancels finished;
    private final OriginLogs logs;
    private final Membership membership;

    /** By origin: the index of its last copy that took a slot, in any scope. */
    private final SmallTable lastCopyIndexes;

    public AppliedMassCancels(ShardState state) {
        StateStore store = state.store();
        rows = new KeyedRows(store, "appliedMassCancels", LAYOUT);
        table = rows.getTable();
        slots = new MassCancelSlots(store, MassCancelIds.computeCapacity(state.settings()));
        finished = new FinishedMassCancels(store);
        scopes = state.withdrawals().getScopes();
        meter = store.getRowMeter();
        meter.addPool(rows, row -> scopes.getAccountId((int) rows.getFirstKey(row)));
        lastCopyIndexes = store.createSmallTable("appliedMassCancels.lastCopyIndexes", MAX_SITE_COUNT, 1);
        logs = state.logs();
        membership = state.membership();
    }

    /** Returns whether a slot of {@code scope}, which may be {@code NO_ROW}, has {@code requestId}. */
    public boolean containsId(int scope, long requestId) {
        return slots.findById(scope, requestId) != NO_ROW;
    }

    /** Returns the rows that all scopes take, here and in {@link CancelScopes}. Any thread may call it. */
    public int getMeteredRowCount() {
        return rows.getCount() + scopes.getCount();
    }

    FinishedMassCancels getFinished() {
        return finished;
    }

    int countSlots(int scope) {
        return slots.countSlots(scope);
    }

    /** Returns the sender in the slot of {@code requestId}, or {@link #NO_SENDER}. */
    long findSenderId(int scope, long requestId) {
        int slot = slots.findById(scope, requestId);
        return slot == NO_ROW ? NO_SENDER : slots.getSenderId(slot);
    }

    /** Returns the request id in the slot of {@code senderId}, or {@link #NO_MASS_CANCEL}. */
    long findLatestId(int scope, long senderId) {
        int slot = slots.findBySender(scope, senderId);
        return slot == NO_ROW ? NO_MASS_CANCEL : slots.getRequestId(slot);
    }

    /** Gives a slot to the last event of {@code origin}, which is the first copy of its mass cancel at this site. */
    void addMassCancel(int scope, int origin, long requestId, long senderId) {
        int row = findRow(scope);
        if (row == NO_ROW) {
            row = rows.insertRow(scope, 0);
            meter.addRows(scopes.getAccountId(scope), 1);
        }
        int slot = slots.addSlot(scope, requestId);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (table.getInt(row, UNCHECKED_SLOTS + site) == NO_ROW) {
                table.setInt(row, UNCHECKED_SLOTS + site, slot);
            }
        }
        slots.setCopyIndex(slot, origin, logs.getLastIndex(origin));
        lastCopyIndexes.set(origin, 0, logs.getLastIndex(origin));
        recordSender(slot, senderId);
        int agedSlot = slots.takeAgedSlot();
        if (agedSlot != NO_ROW && slots.countSlots(slots.getScope(agedSlot)) > RETAINED_SLOTS_PER_SCOPE) {
            overflowOldestSlot(slots.getScope(agedSlot));
        }
    }

    /** Records that the last event of {@code origin} is another copy of {@code requestId}, if a slot has that id. */
    public void recordCopy(int scope, int origin, long requestId, long senderId) {
        int slot = slots.findById(scope, requestId);
        if (slot == NO_ROW) {
            return;
        }
        if (slots.getCopyIndex(slot, origin) == 0) {
            slots.setCopyIndex(slot, origin, logs.getLastIndex(origin));
        }
        recordSender(slot, senderId);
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

    /**
     * Returns the id of a mass cancel of {@code scope} that {@code site} lacks, or {@link #NO_MASS_CANCEL}. It advances
     * a replicated cursor, so only the application of an entry may call it.
     */
    long findMissingId(int scope, int site) {
        int row = findRow(scope);
        if (row == NO_ROW) {
            return NO_MASS_CANCEL;
        }
        int slot = table.getInt(row, UNCHECKED_SLOTS + site);
        while (slot != NO_ROW && hasCopy(slot, site)) {
            slot = slots.findNext(slot);
            table.setInt(row, UNCHECKED_SLOTS + site, slot);
        }
        return slot == NO_ROW ? findMissingOverflowId(row, site) : slots.getRequestId(slot);
    }

    /**
     * Returns the set of sites that are known to have every mass cancel of {@code scope}. Like {@link #findMissingId},
     * it is no query.
     */
    int findSitesWithAll(int scope) {
        int sites = Sites.EMPTY_SET;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            sites |= findMissingId(scope, site) == NO_MASS_CANCEL ? Sites.toSet(site) : Sites.EMPTY_SET;
        }
        return sites;
    }

    /** Returns whether the log of {@code site} has a copy of {@code requestId}, which a slot must have to count. */
    boolean hasLoggedCopy(int scope, int site, long requestId) {
        int slot = slots.findById(scope, requestId);
        return slot != NO_ROW && slots.getCopyIndex(slot, site) > 0;
    }

    /** Passes to {@code consumer} the request id and sender of the latest slots that {@code site} lacks, in order. */
    public void visitMissingSlots(int scope, int site, LongLongConsumer consumer) {
        int slot = slots.findOldestOfLatest(scope, MAX_VISITED_SLOT_COUNT);
        for (; slot != NO_ROW; slot = slots.findNext(slot)) {
            if (!hasCopy(slot, site)) {
                consumer.accept(slots.getRequestId(slot), slots.getSenderId(slot));
            }
        }
    }

    /** This site counts too, because a replacement imports its predecessor's postings. */
    @Override
    public boolean awaitsAcknowledgement(int scope) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (Sites.contains(membership.getLoggingSites(), site)
                    && (findMissingId(scope, site) != NO_MASS_CANCEL
                            || scopes.findUnacknowledgedWatermark(scope, site) != 0)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void deleteScope(int scope) {
        int row = findRow(scope);
        if (row != NO_ROW) {
            while (slots.countSlots(scope) > 0) {
                int slot = slots.findOldest(scope);
                // The negative id of a disable is never forgotten.
                if (scopes.getInstrumentId(scope) == Protocol.ALL_INSTRUMENTS && slots.getRequestId(slot) > 0) {
                    finished.addMassCancel(
                            scopes.getAccountId(scope),
                            slots.getRequestId(slot),
                            slots.getSenderId(slot),
                            findOrigins(slot));
                }
                slots.deleteSlot(slot);
            }
            rows.deleteRow(row);
            meter.addRows(scopes.getAccountId(scope), -1);
        }
    }

    /** Returns whether {@code site} has logged or imported a copy. */
    private boolean hasCopy(int slot, int site) {
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            if (hasEvent(site, origin, slots.getCopyIndex(slot, origin))) {
                return true;
            }
        }
        return false;
    }

    private long findMissingOverflowId(int row, int site) {
        for (int overflowSlot = 0; overflowSlot < OVERFLOW_SLOT_COUNT; overflowSlot++) {
            long requestId = table.get(row, OVERFLOW_IDS + overflowSlot);
            boolean isMissing = requestId != NO_MASS_CANCEL;
            for (int origin = 0; isMissing && origin < MAX_SITE_COUNT; origin++) {
                isMissing = !hasEvent(site, origin, table.get(row, getOverflowColumn(overflowSlot, origin)));
            }
            if (isMissing) {
                return requestId;
            }
        }
        return NO_MASS_CANCEL;
    }

    private boolean hasEvent(int site, int origin, long index) {
        return index > 0 && logs.getImportedIndex(site, origin) >= index;
    }

    /** Records that {@code senderId} sent the mass cancel of {@code slot}, and deletes the slot that is superseded. */
    private void recordSender(int slot, long senderId) {
        if (senderId == NO_SENDER) {
            return;
        }
        int senderSlot = slots.findBySender(slots.getScope(slot), senderId);
        if (senderSlot != NO_ROW && slots.getRequestId(senderSlot) < slots.getRequestId(slot)) {
            deleteSlot(senderSlot);
            senderSlot = NO_ROW;
        }
        if (senderSlot == NO_ROW && slots.getSenderId(slot) == NO_SENDER) {
            slots.setSenderId(slot, senderId);
        }
    }

    private int findOrigins(int slot) {
        int origins = Sites.EMPTY_SET;
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            origins |= slots.getCopyIndex(slot, origin) > 0 ? Sites.toSet(origin) : Sites.EMPTY_SET;
        }
        return origins;
    }

    private void overflowOldestSlot(int scope) {
        int slot = slots.findOldest(scope);
        int row = findRow(scope);
        int overflowSlot = findOrigins(slot) - 1;
        table.set(row, OVERFLOW_IDS + overflowSlot, slots.getRequestId(slot));
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            int column = getOverflowColumn(overflowSlot, origin);
            table.set(row, column, Math.max(table.get(row, column), slots.getCopyIndex(slot, origin)));
        }
        deleteSlot(slot);
    }

    private void deleteSlot(int slot) {
        int row = findRow(slots.getScope(slot));
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (table.getInt(row, UNCHECKED_SLOTS + site) == slot) {
                table.setInt(row, UNCHECKED_SLOTS + site, slots.findNext(slot));
            }
        }
        slots.deleteSlot(slot);
    }

    private int findRow(int scope) {
        return scope == NO_ROW ? NO_ROW : rows.findRow(scope, 0);
    }

    private static int getOverflowColumn(int overflowSlot, int origin) {
        return OVERFLOW_INDEXES + overflowSlot * MAX_SITE_COUNT + origin;
    }
}
