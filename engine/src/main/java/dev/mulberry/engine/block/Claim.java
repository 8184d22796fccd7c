package dev.mulberry.engine.block;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;

/** What a waiting order of any site asks of a book. Instances are reused. */
final class Claim {
    int site;
    int firmId;

    /** The sites whose holdings the order can obtain. */
    int sourceSites;

    long timestamp;
    long limitRank;
    long quantity;
    long requiredQuantity;

    /** Of a posting that has changed after this timestamp, the claim takes only the share of its site. */
    long maxChangeTimestamp;

    /** The row in {@link RemoteClaims}, or {@code NO_ROW} for an order of this site. */
    int remoteRow;

    /** The row in {@code WaitingOrders} of a claim that a {@link ClaimQueue} has of this site, or {@code NO_ROW}. */
    int orderRow;

    /** Whether that order {@code hasRested}. */
    boolean hasRested;

    void loadOrder(Order order, long orderTimestamp, int localSite, int localSourceSites) {
        site = localSite;
        firmId = order.getFirmId();
        sourceSites = localSourceSites;
        timestamp = orderTimestamp;
        limitRank = order.getLimitRank();
        quantity = order.getRemaining();
        requiredQuantity = order.getRequiredQuantity();
        maxChangeTimestamp = WaitingOrders.NEVER;
        remoteRow = NO_ROW;
    }

    boolean isOlderThan(long otherTimestamp, int otherSite) {
        return timestamp < otherTimestamp || (timestamp == otherTimestamp && site < otherSite);
    }
}
