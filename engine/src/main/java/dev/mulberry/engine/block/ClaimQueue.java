package dev.mulberry.engine.block;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;
import java.util.Arrays;

/** Some claims of one book, oldest first. Valid during one step, so not part of the state. */
final class ClaimQueue {
    static final int MAX_LOCAL_CLAIMS = 8;

    private final ShardState state;
    private final WaitingOrders orders;
    private final RemoteClaims remoteClaims;
    private final Claim[] claims = new Claim[RemoteClaims.MAX_CLAIMS_PER_BOOK + MAX_LOCAL_CLAIMS];
    private final Order order = new Order();
    private int count;

    ClaimQueue(ShardState state, WaitingOrders orders, RemoteClaims remoteClaims) {
        this.state = state;
        this.orders = orders;
        this.remoteClaims = remoteClaims;
        Arrays.setAll(claims, _ -> new Claim());
    }

    /** Empties the queue, and adds the peers' claims that precede a local order of {@code timestamp}. */
    void loadRemoteClaims(int book, long timestamp) {
        count = 0;
        remoteClaims.removeExpiredClaims(book);
        for (int row = remoteClaims.findFirstClaim(book); row != NO_ROW; row = remoteClaims.findNext(row)) {
            remoteClaims.loadClaim(row, claims[count]);
            if (claims[count].isOlderThan(timestamp, state.getLocalSite())) {
                insertLastClaim();
            }
        }
    }

    void addWaitingOrder(int row) {
        claims[count].loadOrder(
                orders.loadOrder(row, order),
                orders.getTimestamp(row),
                state.getLocalSite(),
                state.contacts().getAvailableSites());
        insertLastClaim();
    }

    int getCount() {
        return count;
    }

    Claim getClaim(int index) {
        return claims[index];
    }

    private void insertLastClaim() {
        state.budget().spendRows(1);
        Claim claim = claims[count];
        int index = count++;
        for (; index > 0 && claim.isOlderThan(claims[index - 1].timestamp, claims[index - 1].site); index--) {
            claims[index] = claims[index - 1];
        }
        claims[index] = claim;
    }
}
