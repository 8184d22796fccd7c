package dev.mulberry.testbed.check;

import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.agrona.collections.IntArrayList;

/**
 * Checks one posting's fills from all sites against what its dealer requested.
 *
 * <p>Hybrid timestamps respect causality, so replaying fills and final amends in timestamp order tests the bound at
 * every moment and not only at the end. A reported total can tighten the bound but never raise it.
 */
final class PostingCheck {
    private record FinalAmend(long timestamp, long targetQuantity, long reportedQuantity) {}

    private static final Comparator<FinalAmend> AMEND_ORDER = Comparator.comparingLong(FinalAmend::timestamp);

    private final CheckContext context;
    private final RequestTable requests;
    private final int postIndex;

    /** The post, and then each amend that sets a price, in time order. */
    private final IntArrayList priceRequests = new IntArrayList();

    /** The post, and then each amend that sets a quantity, in time order. */
    private final IntArrayList quantityRequests = new IntArrayList();

    private final PriorityQueue<FinalAmend> finalAmends = new PriorityQueue<>(1, AMEND_ORDER);
    private final List<Fill> fills = new ArrayList<>();

    PostingCheck(CheckContext context, int postIndex) {
        this.context = context;
        this.postIndex = postIndex;
        requests = context.requests();
        priceRequests.addInt(postIndex);
        quantityRequests.addInt(postIndex);
    }

    void addAmend(int amendIndex) {
        if (requests.getPrice(amendIndex) != Protocol.UNCHANGED) {
            priceRequests.addInt(amendIndex);
        }
        if (requests.getQuantity(amendIndex) != Protocol.UNCHANGED) {
            quantityRequests.addInt(amendIndex);
        }
    }

    void addFinalAmend(int amendIndex, Response report) {
        long targetQuantity = requests.getQuantity(amendIndex);
        if (targetQuantity != Protocol.UNCHANGED) {
            // A later amend replaces the target of one that is still pending, and both then end with that target.
            boolean isReplaced = isQuantityRequested(report.quantity, amendIndex);
            finalAmends.add(
                    new FinalAmend(report.timestamp, isReplaced ? report.quantity : targetQuantity, report.quantity));
        }
    }

    void addFill(Fill fill) {
        fills.add(fill);
    }

    void checkQuantities() {
        if (!fills.isEmpty() && context.outcomes().isRejected(postIndex)) {
            context.addViolation(ViolationKind.FILL_AFTER_CLOSE, postIndex, "rejected, yet it has " + fills.getFirst());
        }
        fills.sort(Comparator.comparingLong(fill -> fill.timestamp));
        long unresolvedQuantity = getLargestUnresolvedQuantity();
        long finalQuantity = requests.getQuantity(postIndex);
        long filledQuantity = 0;
        for (Fill fill : fills) {
            while (!finalAmends.isEmpty() && finalAmends.element().timestamp() < fill.timestamp) {
                finalQuantity = applyNextAmend(filledQuantity);
            }
            if (fill.quantity > Math.max(finalQuantity, unresolvedQuantity) - filledQuantity) {
                context.addViolation(
                        ViolationKind.OVERSELL,
                        postIndex,
                        fill + " after " + filledQuantity + " exceeds the final quantity " + finalQuantity);
                return;
            }
            filledQuantity += fill.quantity;
            if (fill.quantity < requests.getMinQuantity(postIndex)
                    && context.isFullyObserved(postIndex)
                    && !isQuantityRequested(filledQuantity, postIndex)) {
                context.addViolation(
                        ViolationKind.MINIMUM_QUANTITY,
                        postIndex,
                        fill + " is below the minimum " + requests.getMinQuantity(postIndex)
                                + " and is not the whole remainder");
            }
        }
        while (!finalAmends.isEmpty()) {
            applyNextAmend(filledQuantity);
        }
    }

    /** Checks that the dealer quoted each fill's price, and returns the quantity filled at a superseded one. */
    double checkPrices() {
        double supersededQuantity = 0;
        for (Fill fill : fills) {
            int current = findPriceVersion(fill.orderIndex);
            int filled = findNearestPriceVersion(fill.price, current);
            if (filled < 0) {
                context.addViolation(
                        ViolationKind.WRONG_PRICE,
                        postIndex,
                        fill + " is at " + Prices.format(fill.price) + ", which the dealer never quoted");
            } else if (filled < current) {
                supersededQuantity += (double) fill.quantity;
            }
        }
        return supersededQuantity;
    }

    /** Checks that the total reported to the dealer covers the earlier fills, and returns the bound on later ones. */
    private long applyNextAmend(long filledQuantity) {
        FinalAmend amend = finalAmends.remove();
        if (filledQuantity > amend.reportedQuantity()) {
            context.addViolation(
                    ViolationKind.OVERSELL,
                    postIndex,
                    "an amend is final at " + amend.reportedQuantity() + ", but " + filledQuantity + " had filled");
        }
        return amend.targetQuantity();
    }

    /** Returns the largest target of an amend whose outcome is not in the record, and which may have taken effect. */
    private long getLargestUnresolvedQuantity() {
        long quantity = 0;
        for (int version = 1; version < quantityRequests.size(); version++) {
            int amendIndex = quantityRequests.getInt(version);
            if (context.outcomes().getFinalNanos(amendIndex) == Outcomes.NEVER) {
                quantity = Math.max(quantity, requests.getQuantity(amendIndex));
            }
        }
        return quantity;
    }

    private boolean isQuantityRequested(long quantity, int firstRequestIndex) {
        for (int version = quantityRequests.size() - 1;
                version >= 0 && quantityRequests.getInt(version) >= firstRequestIndex;
                version--) {
            if (requests.getQuantity(quantityRequests.getInt(version)) == quantity) {
                return true;
            }
        }
        return false;
    }

    /** Returns the offset in {@code priceRequests} of the last price sent before the request at {@code orderIndex}. */
    private int findPriceVersion(int orderIndex) {
        return Math.max(0, -Collections.binarySearch(priceRequests, orderIndex) - 2);
    }

    private int findNearestPriceVersion(long price, int current) {
        for (int distance = 0; distance < priceRequests.size(); distance++) {
            if (hasPrice(current - distance, price)) {
                return current - distance;
            }
            if (hasPrice(current + distance, price)) {
                return current + distance;
            }
        }
        return -1;
    }

    private boolean hasPrice(int version, long price) {
        return version >= 0
                && version < priceRequests.size()
                && requests.getPrice(priceRequests.getInt(version)) == price;
    }
}
