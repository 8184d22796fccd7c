package dev.mulberry.node.feed;

import dev.mulberry.node.feed.QueryQueue.StepKey;
import dev.mulberry.node.feed.codec.QueryResultEncoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.QueryRejectedEncoder;
import dev.mulberry.protocol.Reason;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One step of a client query at the leader, and the way back to its gateway.
 *
 * @param accountId whose data the client may see, or {@link ReportWriter#ALL_ACCOUNTS}
 * @param duplicatePosition where the answer to a repeated request starts, or 0 for an ordinary query
 * @param continuation zeros, or what the previous step passed to {@link #sendPart}
 */
record QueryStep(
        Shard shard, QueryQueue queue, StepKey key, int accountId, long duplicatePosition, Cursor continuation) {
    /** Larger results take the bulk connection, so that they delay no execution report. */
    private static final int BULK_THRESHOLD_BYTES = 8 * 1024;

    short getShardId() {
        return (short) shard.getShardId();
    }

    boolean maySeeAccount(int ownerAccountId) {
        return accountId == ReportWriter.ALL_ACCOUNTS || accountId == ownerAccountId;
    }

    void sendLast(FrameWriter frames) {
        sendPart(frames, true, new Cursor());
    }

    void sendPart(FrameWriter frames, boolean last, Cursor nextContinuation) {
        sendResult(new UnsafeBuffer(frames.getBuffer(), 0, frames.getLength()), false, last, nextContinuation);
    }

    void sendHistoryEvents(BatchWriter events) {
        sendResult(new UnsafeBuffer(events.getBuffer(), 0, events.getLength()), true, true, new Cursor());
    }

    private void sendResult(DirectBuffer content, boolean unformatted, boolean last, Cursor nextContinuation) {
        BatchWriter message = new BatchWriter();
        QueryResultEncoder result = message.beginMessage(new QueryResultEncoder())
                .stepId(key.stepId())
                .unformatted(BatchWriter.encodeFlag(unformatted))
                .last(BatchWriter.encodeFlag(last));
        nextContinuation.writeTo(result::putContinuation);
        message.endMessage(result.putFrames(content, 0, content.capacity()));
        int destination =
                content.capacity() > BULK_THRESHOLD_BYTES ? Address.toBulk(key.gatewayAddress()) : key.gatewayAddress();
        shard.send(destination, message.getBuffer(), 0, message.getLength());
        queue.onStepAnswered(key);
        shard.requestPoll();
    }

    void sendRejection(long queryId, Reason reason, String detail) {
        FrameWriter frames = new FrameWriter();
        frames.endFrame(frames.beginFrame(new QueryRejectedEncoder())
                .queryId(queryId)
                .reason(reason)
                .detail(detail));
        sendLast(frames);
    }

    /** Refuses a query that needs a newer rules version than this node knows to be in force. */
    void sendVersionRejection(long queryId, String detail) {
        if (shard.getNodeContext().getSiteState().isRulesVersionKnown()) {
            sendRejection(queryId, Reason.UNSUPPORTED_VERSION, detail);
        } else {
            sendRejection(queryId, Reason.UNAVAILABLE, "this site is new, and has not yet learned the rules version");
        }
    }

    void sendReadFailure(long queryId, Reason failure) {
        String cause = failure == Reason.HISTORY_EXPIRED ? "has been archived" : "is being repaired";
        sendRejection(queryId, failure, "that part of the history of shard " + getShardId() + " " + cause);
    }
}
