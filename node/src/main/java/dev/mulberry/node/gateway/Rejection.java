package dev.mulberry.node.gateway;

import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.QueryRejectedEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestRejectedEncoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Why a request or query is refused. Those that overload causes are constants, so refusing allocates nothing. */
final class Rejection {
    static final Rejection STALE_REFERENCE_DATA =
            new Rejection(Reason.UNAVAILABLE, "this node may lack the latest accounts and instruments");

    private final Reason reason;
    private final byte[] detail;

    Rejection(Reason reason, String detail) {
        this.reason = reason;
        this.detail = detail.getBytes(StandardCharsets.UTF_8);
    }

    static Rejection ofUnknownInstrument(int instrumentId) {
        return new Rejection(Reason.UNKNOWN_INSTRUMENT, "no instrument has id " + instrumentId);
    }

    /**
     * Returns this rejection, which says that {@code data} lacks a name, or a transient one if the node may be behind.
     */
    Rejection replaceIfStale(NodeContext node, ReferenceData data) {
        return node.isReferenceDataCurrent(data) ? this : STALE_REFERENCE_DATA;
    }

    /** Returns a rejection that names the field, unless {@code value} is within the inclusive range. */
    static @Nullable Rejection checkRange(Reason reason, String fieldName, long value, long min, long max) {
        if (value >= min && value <= max) {
            return null;
        }
        String range = max == Long.MAX_VALUE ? "at least " + min : min + " to " + max;
        return new Rejection(reason, fieldName + " must be " + range + ", not " + value);
    }

    /** Chains checks without allocating. */
    static @Nullable Rejection selectFirst(@Nullable Rejection first, @Nullable Rejection second) {
        return first != null ? first : second;
    }

    String getDetail() {
        return new String(detail, StandardCharsets.UTF_8);
    }

    Reason getReason() {
        return reason;
    }

    void writeRequestRejected(
            FrameWriter output, RequestRejectedEncoder encoder, long requestId, EarlierCopy earlierCopy) {
        // Only an overloaded site must be spared a query.
        boolean needsQuery = earlierCopy == EarlierCopy.UNKNOWN && reason != Reason.OVERLOADED;
        output.endFrame(output.beginFrame(encoder)
                .requestId(requestId)
                .reason(reason)
                .earlierCopy(needsQuery ? EarlierCopy.NOT_CHECKED : earlierCopy)
                .putDetail(detail, 0, detail.length));
    }

    void writeQueryRejected(FrameWriter output, long queryId) {
        output.endFrame(output.beginFrame(new QueryRejectedEncoder())
                .queryId(queryId)
                .reason(reason)
                .putDetail(detail, 0, Math.min(detail.length, Protocol.MAX_CHUNK_BYTES)));
    }
}
