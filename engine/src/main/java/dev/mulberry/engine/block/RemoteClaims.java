package dev.mulberry.engine.block;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import java.util.concurrent.TimeUnit;

/** The peers' claims, by book. A claim ends with its order, or expires unless the order repeats it. */
final class RemoteClaims extends KeyedRows {
    static final int MAX_CLAIMS_PER_BOOK = 2 * ClaimQueue.MAX_LOCAL_CLAIMS;

    private static final int RULES_6_MAX_CLAIMS_PER_BOOK = 8;

    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int SITE = LAYOUT.addInt();
    private static final int SOURCE_SITES = LAYOUT.addInt();
    private static final int FIRM_ID = LAYOUT.addInt();
    private static final int ORDER_KEY = LAYOUT.addInt();
    private static final int EXPIRY_NANOS = LAYOUT.addLong();
    private static final int TIMESTAMP = LAYOUT.addLong();
    private static final int LIMIT_RANK = LAYOUT.addLong();
    private static final int QUANTITY = LAYOUT.addLong();
    private static final int REQUIRED_QUANTITY = LAYOUT.addLong();
    private static final int RELEASED_QUANTITY = LAYOUT.addLong();

    /** Stored as its distance from {@link WaitingOrders#NEVER}. */
    private static final int MAX_CHANGE_TIMESTAMP = LAYOUT.addLong();

    private final ShardState state;

    RemoteClaims(ShardState state) {
        super(state.store(), "remoteClaims", LAYOUT);
        this.state = state;
    }

    boolean hasClaims(int book) {
        return state.books().getRecords().getInt(book, Books.CLAIM_COUNT) > 0;
    }

    /**
     * Adds or renews the claim of a FILLS_CLAIMED event. A full book drops its youngest claim, whose order repeats it
     * later.
     */
    void addClaim(int book, int site, Event claimed, long expiryNanos) {
        removeExpiredClaims(book);
        int orderKey = claimed.getInt(EventField.ORDER_KEY);
        reduceClaim(book, site, orderKey, 0);
        int row = insertRow(book, 0);
        state.books().getRecords().addInt(book, Books.CLAIM_COUNT, 1);
        table.setInt(row, SITE, site);
        table.setInt(row, FIRM_ID, claimed.getInt(EventField.FIRM_ID));
        table.setInt(row, SOURCE_SITES, Sites.ALL & ~Sites.toSet(claimed.getInt(EventField.SITE)));
        table.set(row, EXPIRY_NANOS, expiryNanos);
        table.setInt(row, ORDER_KEY, orderKey);
        table.set(row, TIMESTAMP, claimed.get(EventField.PRIORITY_TIMESTAMP));
        table.set(row, LIMIT_RANK, Books.computeRank(claimed.getSide(), claimed.get(EventField.PRICE)));
        table.set(row, QUANTITY, claimed.get(EventField.QUANTITY));
        table.set(row, REQUIRED_QUANTITY, claimed.get(EventField.MIN_QUANTITY));
        if (claimed.getType() == EventType.EARLIER_FILLS_CLAIMED) {
            long timestamp = claimed.getTimestamp() - TimeUnit.MILLISECONDS.toNanos(claimed.get(EventField.AGE_MILLIS));
            table.set(row, MAX_CHANGE_TIMESTAMP, WaitingOrders.NEVER - timestamp);
        }
        int maxCount = state.controls().getRulesVersion() >= Policies.CONTENTION_RULES_VERSION
                ? MAX_CLAIMS_PER_BOOK
                : RULES_6_MAX_CLAIMS_PER_BOOK;
        if (state.books().getRecords().getInt(book, Books.CLAIM_COUNT) > maxCount) {
            removeClaim(book, findYoungestClaim(book));
        }
    }

    /**
     * Sets the claim of the order {@code orderKey} of {@code site}, if it has one, to {@code quantity}. 0 removes the
     * claim.
     */
    void reduceClaim(int book, int site, int orderKey, long quantity) {
        int row = findFirstClaim(book);
        while (row != NO_ROW && (table.getInt(row, SITE) != site || table.getInt(row, ORDER_KEY) != orderKey)) {
            row = findNext(row);
        }
        if (row != NO_ROW && quantity == 0) {
            removeClaim(book, row);
        } else if (row != NO_ROW) {
            table.set(row, QUANTITY, quantity);
            table.set(row, REQUIRED_QUANTITY, 1);
            table.set(row, RELEASED_QUANTITY, 0);
        }
    }

    void removeExpiredClaims(int book) {
        for (int row = findFirstClaim(book); row != NO_ROW; ) {
            int next = findNext(row);
            if (table.get(row, EXPIRY_NANOS) <= state.clock().getShardTimeNanos()
                    || !state.contacts().isAvailable(table.getInt(row, SITE))) {
                removeClaim(book, row);
            }
            row = next;
        }
    }

    int findFirstClaim(int book) {
        return hasClaims(book) ? findRow(book, 0) : NO_ROW;
    }

    void loadClaim(int row, Claim claim) {
        claim.site = table.getInt(row, SITE);
        claim.firmId = table.getInt(row, FIRM_ID);
        claim.sourceSites = table.getInt(row, SOURCE_SITES) & state.contacts().getAvailableSites();
        claim.timestamp = table.get(row, TIMESTAMP);
        claim.limitRank = table.get(row, LIMIT_RANK);
        claim.quantity = table.get(row, QUANTITY);
        claim.requiredQuantity = table.get(row, REQUIRED_QUANTITY);
        claim.maxChangeTimestamp = WaitingOrders.NEVER - table.get(row, MAX_CHANGE_TIMESTAMP);
        claim.remoteRow = row;
        claim.orderRow = NO_ROW;
        claim.hasRested = false;
    }

    /**
     * Returns the reserve that this site has released to the claim under rules version 6. The ledger counts it here
     * until the release is acknowledged.
     */
    long getReleasedQuantity(int row) {
        return table.get(row, RELEASED_QUANTITY);
    }

    void addReleasedQuantity(int row, long quantity) {
        table.add(row, RELEASED_QUANTITY, quantity);
    }

    private int findYoungestClaim(int book) {
        int youngest = findFirstClaim(book);
        for (int row = youngest; row != NO_ROW; row = findNext(row)) {
            youngest = table.get(row, TIMESTAMP) > table.get(youngest, TIMESTAMP) ? row : youngest;
        }
        return youngest;
    }

    private void removeClaim(int book, int row) {
        deleteRow(row);
        state.books().getRecords().addInt(book, Books.CLAIM_COUNT, -1);
    }
}
