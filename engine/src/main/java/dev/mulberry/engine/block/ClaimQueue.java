package dev.mulberry.engine.block;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.AllowanceQueues;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;
import java.util.Arrays;

/**
 * Some claims of one book, in the order in which they are served. Valid during one step, so not part of the state.
 *
 * <p>That is the order of their timestamps, which every site knows. Among the orders that have rested at one site, the
 * better limit goes first, and so takes the timestamp of the oldest one that it passes.
 */
final class ClaimQueue {
    static final int MAX_LOCAL_CLAIMS = 16;
    static final int RULES_6_MAX_LOCAL_CLAIMS = 8;

    private final ShardState state;
    private final WaitingOrders orders;
    private final RemoteClaims remoteClaims;
    private final Claim[] claims = new Claim[RemoteClaims.MAX_CLAIMS_PER_BOOK + MAX_LOCAL_CLAIMS + 1];
    private final Order order = new Order();
    private int count;

    ClaimQueue(ShardState state, WaitingOrders orders, RemoteClaims remoteClaims) {
        this.state = state;
        this.orders = orders;
        this.remoteClaims = remoteClaims;
        Arrays.setAll(claims, _ -> new Claim());
    }

    /**
     * Loads the peers' claims, those of this site's oldest competing orders, and that of the waiting order in
     * {@code ownRow} unless it is {@code NO_ROW}.
     */
    void loadClaims(int book, int ownRow) {
        loadRemoteClaims(book, Long.MAX_VALUE);
        int firstLocalIndex = count;
        int limit = count + MAX_LOCAL_CLAIMS;
        AllowanceQueues allowanceQueues = orders.getAllowanceQueues();
        for (int row = orders.findOldestGathering(book);
                row != NO_ROW && count < limit;
                row = orders.findNextGathering(row)) {
            limit -= tryAppendCompetitor(row, ownRow) ? 0 : 1;
        }
        for (int row = allowanceQueues.findHead(book);
                row != NO_ROW && count < limit;
                row = allowanceQueues.findNext(book, row)) {
            limit -= tryAppendCompetitor(row, ownRow) ? 0 : 1;
        }
        if (ownRow != NO_ROW) {
            appendWaitingOrder(ownRow);
        }
        inheritTimestamps(firstLocalIndex);
        int totalCount = count;
        count = 1;
        while (count < totalCount) {
            insertLastClaim(/* ordersByLimit= */ true);
        }
        count = totalCount;
    }

    /** Removes the claim of the waiting order in {@code row} and all later ones, and returns its timestamp. */
    long truncateAtOrder(int row) {
        do {
            count--;
        } while (claims[count].orderRow != row);
        return claims[count].timestamp;
    }

    int countLocalClaims() {
        int localCount = 0;
        for (int index = 0; index < count; index++) {
            localCount += claims[index].remoteRow == NO_ROW ? 1 : 0;
        }
        return localCount;
    }

    /** Empties the queue, and adds the peers' claims that precede a local order of {@code timestamp}. */
    void loadRemoteClaims(int book, long timestamp) {
        count = 0;
        remoteClaims.removeExpiredClaims(book);
        for (int row = remoteClaims.findFirstClaim(book); row != NO_ROW; row = remoteClaims.findNext(row)) {
            remoteClaims.loadClaim(row, claims[count]);
            if (claims[count].isOlderThan(timestamp, state.getLocalSite())) {
                insertLastClaim(/* ordersByLimit= */ false);
            }
        }
    }

    /** Adds a claim by its order's own timestamp, as rules version 6 does. */
    void addWaitingOrder(int row) {
        loadWaitingOrder(row);
        insertLastClaim(/* ordersByLimit= */ false);
    }

    private boolean tryAppendCompetitor(int row, int ownRow) {
        boolean competes =
                row != ownRow && !orders.lacksAllowance(row) && !orders.isWithdrawn(row, state.withdrawals());
        if (competes) {
            appendWaitingOrder(row);
        }
        return competes;
    }

    private void appendWaitingOrder(int row) {
        loadWaitingOrder(row);
        claims[count].orderRow = row;
        claims[count++].hasRested = orders.hasRested(row, state.clock().getShardTimeNanos());
    }

    private void inheritTimestamps(int firstLocalIndex) {
        for (int index = firstLocalIndex; index < count; index++) {
            Claim claim = claims[index];
            for (int other = firstLocalIndex; other < count && claim.hasRested; other++) {
                if (claims[other].hasRested && claims[other].limitRank < claim.limitRank) {
                    claim.timestamp = Math.min(claim.timestamp, claims[other].timestamp);
                }
            }
        }
    }

    private boolean precedesAtEqualTimestamp(Claim claim, Claim other) {
        if (claim.timestamp != other.timestamp || claim.site != other.site) {
            return false;
        }
        return (claim.limitRank == other.limitRank && claim.orderRow != NO_ROW)
                ? orders.getTimestamp(claim.orderRow) < orders.getTimestamp(other.orderRow)
                : claim.limitRank > other.limitRank;
    }

    private void loadWaitingOrder(int row) {
        claims[count].loadOrder(
                orders.loadOrder(row, order),
                orders.getTimestamp(row),
                state.getLocalSite(),
                state.contacts().getAvailableSites());
        claims[count].maxChangeTimestamp = orders.getMaxChangeTimestamp(row);
    }

    int getCount() {
        return count;
    }

    Claim getClaim(int index) {
        return claims[index];
    }

    private void insertLastClaim(boolean ordersByLimit) {
        state.budget().spendRows(1);
        Claim claim = claims[count];
        int index = count++;
        for (;
                index > 0
                        && (claim.isOlderThan(claims[index - 1].timestamp, claims[index - 1].site)
                                || (ordersByLimit && precedesAtEqualTimestamp(claim, claims[index - 1])));
                index--) {
            claims[index] = claims[index - 1];
        }
        claims[index] = claim;
    }
}
