package dev.mulberry.testbed.check;

import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.record.GeneratorRecord;
import dev.mulberry.testbed.record.Observations.AppliedFault;
import dev.mulberry.testbed.record.Observations.GeneratorUsage;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.RunRecord;
import java.util.ArrayDeque;
import org.agrona.collections.Int2ObjectHashMap;

/** Follows each origin log of one shard as each connection received it: its order, timestamps and confirmations. */
final class StreamCheck {
    /** Reference time may be 300 ms from the generator's clock and a legal clock 500 ms from reference time. */
    private static final long MAX_TIMESTAMP_LEAD_NANOS = 850_000_000;

    private static final long MAX_HEALTHY_OFFSET_MILLIS = 300;

    private static final class Stream {
        final ArrayDeque<Fill> unconfirmedFills = new ArrayDeque<>(2);
        long lastPosition;
        long lastTimestamp;
    }

    private final CheckContext context;
    private final Int2ObjectHashMap<Stream> streams = new Int2ObjectHashMap<>();
    private final boolean isReferenceTimeKnown;
    private final long openEpochNanos;
    private final GeneratorUsage usage;

    StreamCheck(CheckContext context) {
        this.context = context;
        RunRecord record = context.record();
        isReferenceTimeKnown = record.generators().stream().allMatch(StreamCheck::isReferenceTimeKnown);
        usage = record.generators().getFirst().observations().generatorUsage();
        openEpochNanos = record.description().openEpochMillis() * 1_000_000;
    }

    /** Reference time is a median, which one faulty clock cannot move but two can. Remote clocks are unknown. */
    private static boolean isReferenceTimeKnown(GeneratorRecord generator) {
        long faultyClockCount = generator.observations().faults().stream()
                .filter(fault -> Math.abs(fault.value()) > MAX_HEALTHY_OFFSET_MILLIS)
                .map(AppliedFault::target)
                .distinct()
                .count();
        return generator.observations().clusterUsage() != null && faultyClockCount <= 1;
    }

    void checkReport(Response report) {
        if (report.position == LogPosition.START) {
            return;
        }
        Stream stream = getStream(report);
        if (report.position <= stream.lastPosition || report.timestamp <= stream.lastTimestamp) {
            context.violations()
                    .add(
                            ViolationKind.HISTORY_REGRESSION,
                            describeReport(report) + " follows position " + stream.lastPosition + " with timestamp "
                                    + stream.lastTimestamp);
        }
        stream.lastPosition = report.position;
        stream.lastTimestamp = report.timestamp;
        // Local nodes follow the host's wall clock, while receipt times are monotonic.
        long clockStepMillis = report.receivedNanos / 1_000_000 < usage.clockStepTimeMillis()
                ? 0
                : Math.max(0, usage.clockStepMillis());
        long leadNanos = report.timestamp - (openEpochNanos + clockStepMillis * 1_000_000 + report.receivedNanos);
        if (isReferenceTimeKnown && leadNanos > MAX_TIMESTAMP_LEAD_NANOS) {
            context.violations()
                    .add(
                            ViolationKind.FUTURE_TIMESTAMP,
                            describeReport(report) + " is " + leadNanos / 1_000_000 + " ms ahead of its receipt");
        }
    }

    void addUnconfirmedFill(Fill fill, Response report) {
        getStream(report).unconfirmedFills.add(fill);
    }

    void confirmFills(Response confirmation) {
        ArrayDeque<Fill> fills = getStream(confirmation).unconfirmedFills;
        while (!fills.isEmpty() && fills.getFirst().position <= confirmation.position) {
            Fill fill = fills.removeFirst();
            // A replacement site's positions confirm nothing that its predecessor lost.
            if (LogPosition.getIncarnation(fill.position) == LogPosition.getIncarnation(confirmation.position)) {
                fill.confirmed = true;
                fill.confirmedNanos = confirmation.receivedNanos;
                context.outcomes().recordConfirmation(fill);
            }
        }
    }

    /** Returns whether the connection that sent the request received a later event of the fill's origin log. */
    boolean hasPassedFill(int requestIndex, Fill fill) {
        RequestTable requests = context.requests();
        return getStream(requests.getAccount(requestIndex), requests.getSite(requestIndex), fill.origin).lastPosition
                > fill.position;
    }

    private Stream getStream(Response response) {
        return getStream(response.account, response.site, response.origin);
    }

    private Stream getStream(int account, int site, int origin) {
        int connection = account * Protocol.MAX_SITE_COUNT + site;
        return streams.computeIfAbsent(connection * Protocol.MAX_SITE_COUNT + origin, _ -> new Stream());
    }

    private String describeReport(Response report) {
        return report.type + " for " + context.record().schedule().accounts().get(report.account) + " from shard "
                + report.shard + " of site " + Protocol.formatSite(report.origin) + " at position " + report.position
                + " with timestamp " + report.timestamp;
    }
}
