package dev.mulberry.testbed.check;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.cluster.Fault;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.record.Observations;
import dev.mulberry.testbed.record.RequestTable;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntArrayList;

/** Checks that a healthy site answers every cancel within 5 s. A cut link or a wrong clock leaves a site healthy. */
final class CancelDelayCheck {
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private CancelDelayCheck() {}

    /** Call after the outcomes of {@code requestIndexes} have been recorded. */
    static void checkCancels(CheckContext context, IntArrayList requestIndexes) {
        RequestTable requests = context.requests();
        requestIndexes.forEachInt(index -> {
            if (requests.getAction(index) != Action.CANCEL
                    || requests.getTimeNanos(index) < 0
                    || !context.isFullyObserved(index)) {
                return;
            }
            long sentNanos = requests.getTimeNanos(index) + requests.getSendLagNanos(index);
            long answerNanos = context.outcomes().getFirstResponseNanos(index);
            if (answerNanos > sentNanos + MAX_DELAY_NANOS
                    && isHealthyUntil(context, requests.getSite(index), sentNanos + MAX_DELAY_NANOS)) {
                context.addViolation(
                        ViolationKind.LATE_CANCEL,
                        index,
                        answerNanos == Outcomes.NEVER
                                ? "the cancel was never answered"
                                : "the cancel was answered after "
                                        + TimeUnit.NANOSECONDS.toMillis(answerNanos - sentNanos) + " ms");
            }
        });
    }

    private static boolean isHealthyUntil(CheckContext context, int site, long timeNanos) {
        Observations observations = context.record().generators().getFirst().observations();
        // The faults of a cluster that the generator did not start are unknown.
        return observations.clusterUsage() != null
                && observations.faults().stream()
                        .filter(applied -> TimeUnit.MILLISECONDS.toNanos(applied.timeMs()) <= timeNanos)
                        .filter(applied -> !applied.fault().equals(Fault.Kind.CLOCK_OFFSET.getLabel()))
                        .noneMatch(applied -> applied.target().matches(Protocol.formatSite(site) + "\\d+"));
    }
}
