package dev.mulberry.client.session;

import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestIdQueryEncoder;
import dev.mulberry.protocol.RequestIdStatusDecoder;

/** Asks a shard's leader whether it has logged a request. */
public final class RequestIdQuery extends Query<RequestIdQuery.Status> {
    /** No request of the account above {@code highestRequestId} has run in the shard. */
    public record Status(boolean mayHaveRun, long highestRequestId) {}

    private final int instrumentId;
    private final long requestId;

    public RequestIdQuery(int instrumentId, long requestId) {
        this.instrumentId = instrumentId;
        this.requestId = requestId;
    }

    @Override
    void encodeQuery(long queryId, Cursors cursors, FrameWriter writer) {
        writer.endFrame(writer.beginFrame(new RequestIdQueryEncoder())
                .queryId(queryId)
                .instrumentId(instrumentId)
                .requestId(requestId));
    }

    @Override
    void onAnswer(Frame frame, Cursors cursors) {
        RequestIdStatusDecoder status = frame.decode(new RequestIdStatusDecoder());
        getResult().complete(new Status(status.mayHaveRun() != BooleanType.FALSE, status.highestRequestId()));
    }

    /** The application waits for a refusal, which must not take a second request timeout. */
    @Override
    boolean isRetryable(Reason reason) {
        return false;
    }
}
