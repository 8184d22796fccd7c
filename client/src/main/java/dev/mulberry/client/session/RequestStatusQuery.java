package dev.mulberry.client.session;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestStatusDecoder;
import dev.mulberry.protocol.RequestStatusQueryEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Reads a request's reports from {@code minTimestamp} on. Fails with {@code HISTORY_EXPIRED} if retention may hide its
 * outcome.
 */
final class RequestStatusQuery extends ShardQuery<List<Report>> {
    /** Another site's final report of a cancel or an amend can be stamped this long before the request's acceptance. */
    private static final long MAX_CLOCK_DIFFERENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final List<Report> reports = new ArrayList<>();
    private final Instrument instrument;
    private final long requestId;
    private final long minTimestamp;
    private final Consumer<ExecutionReportDecoder> reportObserver;

    RequestStatusQuery(Instrument instrument, long requestId, long minTimestamp) {
        this(instrument, requestId, minTimestamp, report -> {});
    }

    RequestStatusQuery(
            Instrument instrument, long requestId, long minTimestamp, Consumer<ExecutionReportDecoder> reportObserver) {
        super(instrument.shard());
        this.instrument = instrument;
        this.requestId = requestId;
        this.minTimestamp = minTimestamp;
        this.reportObserver = reportObserver;
    }

    @Override
    MessageEncoderFlyweight encodeMessage(long queryId, Cursor seen, FrameWriter writer) {
        reports.clear();
        return writer.beginFrame(new RequestStatusQueryEncoder())
                .queryId(queryId)
                .instrumentId(instrument.id())
                .putCursor(seen.a(), seen.b(), seen.c())
                .requestId(requestId)
                .minTimestamp(minTimestamp);
    }

    @Override
    void onAnswer(Frame frame, Cursors cursors) {
        RequestStatusDecoder status = frame.decode(new RequestStatusDecoder());
        observeCursor(cursors, status::cursor);
        DirectBuffer frames = new UnsafeBuffer();
        status.wrapReports(frames);
        new FrameReader().read(frames, 0, frames.capacity(), inner -> {
            ExecutionReportDecoder report = inner.decode(new ExecutionReportDecoder());
            reports.add(Report.copyOf(report));
            reportObserver.accept(report);
        });
        if (status.last() != BooleanType.TRUE) {
            return;
        }
        long archivedTimestamp = status.archivedThroughTimestamp();
        if (archivedTimestamp > minTimestamp && !hasOutcome(archivedTimestamp)) {
            getResult()
                    .completeExceptionally(new MulberryException(
                            Reason.HISTORY_EXPIRED,
                            "reports of request " + requestId + " may be archived; read them from an export"));
        } else {
            getResult().complete(List.copyOf(reports));
        }
    }

    /**
     * Each report of an order states its total. A posting's fills do not, so all of them or a cancel's total must be
     * retained.
     */
    private boolean hasOutcome(long archivedTimestamp) {
        return reports.stream()
                .anyMatch(report -> report.requestId() != requestId
                        ? report.type() == ReportType.CANCELLED && report.filledQuantity() >= 0
                        : switch (report.type()) {
                            case POSTED -> report.timestamp() > archivedTimestamp;
                            case CANCEL_PENDING, AMEND_PENDING ->
                                report.timestamp() - MAX_CLOCK_DIFFERENCE_NANOS > archivedTimestamp;
                            case SUSPENDED, RESUMED, IN_DOUBT -> false;
                            default -> !report.maker();
                        });
    }
}
