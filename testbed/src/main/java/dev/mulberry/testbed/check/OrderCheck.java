package dev.mulberry.testbed.check;

import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.testbed.market.Terms;
import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.Response;
import org.agrona.collections.Long2LongHashMap;

/** Checks the fills of each order of one shard against its terms and against the totals reported to the trader. */
final class OrderCheck {
    private final CheckContext context;
    private final Outcomes outcomes;

    /** The sum of fills from every source, by request index. */
    private final Long2LongHashMap executedQuantities = new Long2LongHashMap(-1);

    OrderCheck(CheckContext context) {
        this.context = context;
        outcomes = context.outcomes();
    }

    /** Records the first receipt of {@code fill} on the connection that sent its order. */
    void acceptFill(Fill fill, Response report) {
        if (outcomes.isClosed(fill.orderIndex)) {
            context.addViolation(ViolationKind.FILL_AFTER_CLOSE, fill.orderIndex, fill + " follows the final outcome");
        }
        fill.acceptedNanos = report.receivedNanos;
        fill.queued = report.queued || outcomes.isQueued(fill.orderIndex);
        outcomes.recordFill(fill);
    }

    void checkReportedTotal(int index, Response response) {
        if (response.kind != Response.Kind.REPORT || response.type == ReportType.REJECTED) {
            return;
        }
        long reportedQuantity = response.filledQuantity;
        if (response.type == ReportType.FILL) {
            reportedQuantity = response.terminal ? context.requests().getQuantity(index) : Protocol.UNKNOWN_QUANTITY;
        }
        if (reportedQuantity != Protocol.UNKNOWN_QUANTITY && reportedQuantity != outcomes.getFilledQuantity(index)) {
            context.addViolation(
                    ViolationKind.INCONSISTENT_REPORTS,
                    index,
                    response.type + " implies " + reportedQuantity + " filled, but the trader received "
                            + outcomes.getFilledQuantity(index));
        }
    }

    void addFill(Fill fill) {
        int index = fill.orderIndex;
        if (index == RequestIndex.NOT_FOUND) {
            return;
        }
        Terms terms = context.requests().getRequest(index).terms();
        if (!terms.acceptsPrice(fill.price)) {
            context.addViolation(
                    ViolationKind.WRONG_PRICE,
                    index,
                    fill + " at " + Prices.format(fill.price) + " is outside the limit "
                            + Prices.format(terms.price()));
        }
        if (outcomes.isRejected(index)) {
            context.addViolation(
                    ViolationKind.FILL_AFTER_CLOSE,
                    index,
                    "rejected with " + outcomes.getReason(index) + ", yet it has " + fill);
        }
        long previousQuantity = Math.max(0, executedQuantities.get(index));
        if (fill.quantity > terms.quantity() - previousQuantity) {
            context.addViolation(
                    ViolationKind.OVERFILLED_ORDER,
                    index,
                    fill + " after " + previousQuantity + " exceeds the quantity " + terms.quantity());
        }
        executedQuantities.put(index, previousQuantity + Math.min(fill.quantity, Long.MAX_VALUE - previousQuantity));
    }

    void checkTotals() {
        executedQuantities.forEachLong((key, executedQuantity) -> {
            int index = (int) key;
            long requiredQuantity = context.requests().getRequest(index).terms().getRequiredQuantity();
            if (executedQuantity < requiredQuantity && context.isFullyObserved(index)) {
                context.addViolation(
                        ViolationKind.MINIMUM_QUANTITY,
                        index,
                        "filled " + executedQuantity + ", required at least " + requiredQuantity);
            }
        });
    }
}
