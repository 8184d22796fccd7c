package dev.mulberry.client.session;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.WithdrawRequestEncoder;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The postings and orders of which a copy was lost with a connection and may yet arrive. The next mass cancel names them, because
 * only this session can tell them from later requests of the account. Ids rise within a session.
 */
final class UncertainRequests {
    private record Target(int instrumentId, boolean mayBeAtAnotherSite) {}

    private final TreeMap<Long, Target> targetsById = new TreeMap<>();
    private final int maxCount;

    UncertainRequests(int maxCount) {
        this.maxCount = maxCount;
    }

    void addRequest(Request request) {
        if (request instanceof Post || request instanceof Order) {
            targetsById.putIfAbsent(
                    request.requestId(),
                    new Target(Objects.requireNonNull(request.instrument()).id(), false));
            if (targetsById.size() > maxCount) {
                targetsById.pollFirstEntry();
            }
        }
    }

    void onReport(ExecutionReportDecoder report) {
        if (!targetsById.isEmpty()) {
            targetsById.remove(
                    report.reportType() == ReportType.CANCELLED ? report.targetRequestId() : report.requestId());
        }
    }

    void addAll(UncertainRequests source) {
        targetsById.putAll(source.targetsById);
    }

    void onSiteChanged() {
        targetsById.replaceAll((requestId, target) -> new Target(target.instrumentId(), true));
    }

    /** Writes the frames that precede a copy of {@code massCancel}. */
    void writeWithdrawals(Request massCancel, FrameWriter writer) {
        targetsById.headMap(massCancel.requestId()).forEach((requestId, target) -> {
            if (massCancel.coversInstrument(target.instrumentId())) {
                writer.endFrame(writer.beginFrame(new WithdrawRequestEncoder())
                        .massCancelId(massCancel.requestId())
                        .instrumentId(target.instrumentId())
                        .targetRequestId(requestId)
                        .atAllSites(Protocol.encodeBoolean(target.mayBeAtAnotherSite())));
            }
        });
    }

    /** A request of another site stays until its cancel is final, because a repeat of the mass cancel may reach that site first. */
    void onMassCancelAccepted(Request massCancel) {
        targetsById
                .headMap(massCancel.requestId())
                .values()
                .removeIf(target -> !target.mayBeAtAnotherSite() && massCancel.coversInstrument(target.instrumentId()));
    }
}
