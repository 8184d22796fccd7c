package dev.mulberry.testbed.check;

import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.testbed.record.Response;
import java.util.Arrays;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Checks the cancels of one shard: a pending cancel stops fills at its own site, and a final cancel follows every fill
 * of its target and states their total.
 */
final class CancelCheck {
    private static final class Target {
        /** Per site, the position after which its origin log must hold no fill of the target. */
        final long[] stopPositions = new long[Protocol.MAX_SITE_COUNT];

        /** Bit mask of the sites whose connection has received the final cancel. */
        int finalSites;

        long reportedQuantity = Protocol.UNKNOWN_QUANTITY;
        long survivingQuantity;

        Target() {
            Arrays.fill(stopPositions, Long.MAX_VALUE);
        }
    }

    private final CheckContext context;
    private final Int2ObjectHashMap<Target> targets = new Int2ObjectHashMap<>();

    CancelCheck(CheckContext context) {
        this.context = context;
    }

    void addCancelReport(int targetIndex, Response report) {
        boolean isFinal = report.type == ReportType.CANCELLED;
        if ((!isFinal && report.type != ReportType.CANCEL_PENDING) || report.position == LogPosition.START) {
            return;
        }
        Target target = targets.computeIfAbsent(targetIndex, _ -> new Target());
        target.stopPositions[report.origin] = Math.min(target.stopPositions[report.origin], report.position);
        if (isFinal) {
            target.reportedQuantity = report.filledQuantity;
            target.finalSites |= 1 << report.site;
        }
    }

    void checkFillReport(Fill fill, Response report) {
        int targetIndex = report.maker ? fill.postingIndex : fill.orderIndex;
        Target target = targets.get(targetIndex);
        if (target != null && (target.finalSites & (1 << report.site)) != 0) {
            context.addViolation(
                    ViolationKind.FILL_AFTER_CLOSE, targetIndex, fill + " was reported after the final cancel");
        }
    }

    void addFill(Fill fill, boolean survived) {
        addFillToTarget(fill.orderIndex, fill, survived);
        addFillToTarget(fill.postingIndex, fill, survived);
    }

    void checkTotals() {
        targets.forEachInt((index, target) -> {
            if (target.reportedQuantity != Protocol.UNKNOWN_QUANTITY
                    && target.reportedQuantity != target.survivingQuantity) {
                context.addViolation(
                        ViolationKind.INCONSISTENT_REPORTS,
                        index,
                        "the final cancel reports " + target.reportedQuantity + " filled, but the fills sum to "
                                + target.survivingQuantity);
            }
        });
    }

    private void addFillToTarget(int targetIndex, Fill fill, boolean survived) {
        Target target = targets.get(targetIndex);
        if (target == null) {
            return;
        }
        target.survivingQuantity += survived ? fill.quantity : 0;
        if (fill.position > target.stopPositions[fill.origin]) {
            context.addViolation(
                    ViolationKind.FILL_AFTER_CLOSE, targetIndex, fill + " follows a cancel accepted at the same site");
        }
    }
}
