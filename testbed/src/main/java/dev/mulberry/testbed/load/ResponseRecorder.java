package dev.mulberry.testbed.load;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportFlagsDecoder;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.venue.VenueMapping;
import org.jspecify.annotations.Nullable;

/** Translates everything that one session receives into {@link Response} rows, without allocating. */
final class ResponseRecorder implements SessionListener {
    private final LoadLoop loop;
    private final VenueMapping mapping;
    private final int account;
    private final int site;

    ResponseRecorder(LoadLoop loop, VenueMapping mapping, int account, int site) {
        this.loop = loop;
        this.mapping = mapping;
        this.account = account;
        this.site = site;
    }

    @Override
    public void onEncodedReport(ExecutionReportDecoder report) {
        Response response = beginResponse(Response.Kind.REPORT);
        ReportFlagsDecoder flags = report.flags();
        response.shard = report.shard();
        response.origin = report.origin();
        response.position = report.position();
        response.timestamp = report.timestamp();
        response.type = report.reportType();
        response.reason = report.reason();
        response.terminal = flags.terminal();
        response.queued = flags.queued();
        response.maker = flags.maker();
        response.instrument = mapping.getInstrumentIndex(report.instrumentId());
        response.requestId = mapping.toScheduleId(report.requestId());
        response.otherRequestId = mapping.toScheduleId(
                response.type == ReportType.FILL ? report.counterpartyRequestId() : report.targetRequestId());
        response.price = report.price();
        response.quantity = report.quantity();
        response.counterpartyAccount = mapping.getAccountIndex(report.counterpartyAccountId());
        response.filledQuantity = report.filledQuantity();
        loop.recordResponse(response);
    }

    @Override
    public void onConfirmed(int shard, int origin, long position) {
        // The checker infers for itself that a report from another site is confirmed.
        if (origin == site) {
            Response response = beginResponse(Response.Kind.CONFIRMATION);
            response.shard = shard;
            response.origin = origin;
            response.position = position;
            loop.recordResponse(response);
        }
    }

    @Override
    public void onRejected(Request request, Reason reason, String detail) {
        Response response = beginResponse(Response.Kind.REJECTION);
        response.type = ReportType.REJECTED;
        response.reason = reason;
        response.requestId = mapping.toScheduleId(request.requestId());
        response.otherRequestId = 0;
        loop.recordRejection(response, request);
    }

    @Override
    public void onClosed(@Nullable MulberryException cause) {
        if (cause != null) {
            loop.recordSessionFailure(
                    "a session at site " + Protocol.formatSite(site) + " ended: " + cause.getMessage());
        }
    }

    private Response beginResponse(Response.Kind kind) {
        Response response = loop.getReusedResponse();
        response.kind = kind;
        response.receivedNanos = System.nanoTime();
        response.account = account;
        response.site = site;
        return response;
    }
}
