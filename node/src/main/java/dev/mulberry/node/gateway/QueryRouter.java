package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.BatchReader;
import dev.mulberry.node.feed.BatchWriter;
import dev.mulberry.node.feed.HistoryPageFormatter;
import dev.mulberry.node.feed.codec.QueryEncoder;
import dev.mulberry.node.feed.codec.QueryResultDecoder;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.Reason;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends each step of a query to its shard's leader, and repeats it after a leader change or a timeout.
 *
 * <p>A step is sent only when the feed has shown that this site has reached the client's cursor, and only the leader of
 * the feed's term answers it. An answer therefore never holds less than the client has already seen.
 */
final class QueryRouter {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long RESEND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long STEP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long NOT_SENT = -1;

    private static final class Step {
        final long id;
        final PendingQuery query;
        final PendingQuery.Receiver receiver;
        long startNanos;
        long sentNanos;
        long sentTerm = NOT_SENT;

        Step(long id, PendingQuery query, PendingQuery.Receiver receiver, long startNanos) {
            this.id = id;
            this.query = query;
            this.receiver = receiver;
            this.startNanos = startNanos;
        }
    }

    /** Callers bound this: each session and each subscribed book has a limited number of queries here. */
    private final Map<Long, Step> stepsById = new LinkedHashMap<>();

    /** Used only by background tasks. */
    private final HistoryPageFormatter historyFormatter = new HistoryPageFormatter();

    private final BatchWriter message = new BatchWriter();
    private final GatewayContext context;
    private final List<ShardChannel> channels;
    private long nextStepId;
    private long nextCheckNanos;

    QueryRouter(GatewayContext context, List<ShardChannel> channels) {
        this.context = context;
        this.channels = channels;
        nextStepId = context.generateFirstId();
    }

    /** Starts the query's next step. It never calls {@code receiver}'s result methods before it returns. */
    void submitQuery(PendingQuery query, PendingQuery.Receiver receiver) {
        Step step = new Step(nextStepId++, query, receiver, context.getNowNanos());
        stepsById.put(step.id, step);
        sendIfDue(step, step.startNanos);
    }

    void onResult(QueryResultDecoder result, BatchReader reader) {
        UnsafeBuffer frames = new UnsafeBuffer();
        reader.wrapNextBytes(frames);
        Step step = stepsById.remove(result.stepId());
        if (step == null) {
            return;
        }
        if (result.unformatted() != 0) {
            formatHistoryPage(step, BatchReader.copyBytes(frames, 0, frames.capacity()));
            return;
        }
        step.query.continuation.setAll(result::continuation);
        step.receiver.onResult(frames, result.last() != 0);
    }

    long poll(long nowNanos) {
        if (!stepsById.isEmpty() && nowNanos >= nextCheckNanos) {
            nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
            List.copyOf(stepsById.values()).forEach(step -> checkStep(step, nowNanos));
        }
        return stepsById.isEmpty() ? Loop.NO_DEADLINE : nextCheckNanos;
    }

    private void formatHistoryPage(Step step, DirectBuffer events) {
        context.getBackgroundExecutor()
                .<Runnable>submit(
                        () -> {
                            try {
                                DirectBuffer page = historyFormatter.formatPage(events, step.query.accountId);
                                return () -> step.receiver.onResult(page, true);
                            } catch (MalformedFrameException e) {
                                return () -> step.receiver.onFailure(
                                        new Rejection(Reason.UNAVAILABLE, "malformed page: " + e));
                            }
                        },
                        Runnable::run);
    }

    private void checkStep(Step step, long nowNanos) {
        if (!step.receiver.isReady()) {
            step.startNanos = nowNanos;
        }
        long waitedNanos = nowNanos - step.startNanos;
        Rejection failure = Rejection.selectFirst(
                channels.get(step.query.shardId).getProgress().checkWait(step.query.requiredCursor, waitedNanos),
                waitedNanos > STEP_TIMEOUT_NANOS || step.receiver.isClosed() ? CommandQueue.UNAVAILABLE : null);
        if (failure == null) {
            sendIfDue(step, nowNanos);
        } else {
            stepsById.remove(step.id);
            step.receiver.onFailure(failure);
        }
    }

    private void sendIfDue(Step step, long nowNanos) {
        PendingQuery query = step.query;
        ShardChannel channel = channels.get(query.shardId);
        boolean due = step.sentTerm != channel.getTerm() || nowNanos - step.sentNanos >= RESEND_INTERVAL_NANOS;
        if (!due
                || !channel.isEstablished()
                || !step.receiver.isReady()
                || step.receiver.isStreamStarting()
                || channel.getProgress().isLost(query.requiredCursor)) {
            return;
        }
        if (!channel.getProgress().getCursor().covers(query.requiredCursor)) {
            channel.requestProbe();
            return;
        }
        QueryEncoder encoder = message.clear()
                .beginMessage(new QueryEncoder())
                .stepId(step.id)
                .term(channel.getTerm())
                .accountId(query.accountId)
                .duplicatePosition(query.duplicatePosition);
        query.continuation.writeTo(encoder::putContinuation);
        message.endMessage(encoder.putFrame(query.frame.getBuffer(), 0, query.frame.getLength()));
        if (context.sendMessage(channel.getLeaderAddress(), message)) {
            step.sentTerm = channel.getTerm();
            step.sentNanos = nowNanos;
        }
    }
}
