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
import org.agrona.collections.Int2IntCounterMap;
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

    /** Bounds the results that are on their way to one account, each of which can be a page of 256 KiB. */
    private static final int MAX_SENT_STEPS_PER_ACCOUNT = 32;

    private static final Rejection TOO_MANY_PAGES =
            new Rejection(Reason.OVERLOADED, "the gateway loop has too many history pages to format");

    private static final class Step {
        final long id;
        final PendingQuery query;
        final PendingQuery.Receiver receiver;
        long startNanos;
        long sentNanos;
        long sentTerm = NOT_SENT;
        boolean counted;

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
    private final Int2IntCounterMap sentStepCountsByAccountId = new Int2IntCounterMap(0);
    private final long maxUnformattedBytes;
    private long unformattedBytes;
    private long nextStepId;
    private long nextCheckNanos;

    QueryRouter(GatewayContext context, List<ShardChannel> channels) {
        this.context = context;
        this.channels = channels;
        nextStepId = context.generateFirstId();
        maxUnformattedBytes =
                ClientResource.BUFFERS.getAccountLimit(context.getNode().getSettings());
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
        if (result.unformatted() != 0 && unformattedBytes < maxUnformattedBytes) {
            formatHistoryPage(step, BatchReader.copyBytes(frames, 0, frames.capacity()));
            return;
        }
        endStep(step);
        if (result.unformatted() != 0) {
            step.receiver.onFailure(TOO_MANY_PAGES);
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

    /**
     * Gives the slot to the account's oldest waiting step. Otherwise the next step of the same query would always take
     * it.
     */
    private void endStep(Step step) {
        int accountId = step.query.accountId;
        if (!step.counted || sentStepCountsByAccountId.getAndDecrement(accountId) < MAX_SENT_STEPS_PER_ACCOUNT) {
            return;
        }
        for (Step waiting : stepsById.values()) {
            if (waiting.query.accountId == accountId && !waiting.counted && waiting.sentTerm == NOT_SENT) {
                sendIfDue(waiting, context.getNowNanos());
                if (waiting.counted) {
                    return;
                }
            }
        }
    }

    /** Returns whether the step waits only for its client, or for the account's other steps. */
    private boolean isHeldBack(Step step) {
        return !step.receiver.isReady()
                || (!step.counted
                        && !step.receiver.isShared()
                        && sentStepCountsByAccountId.get(step.query.accountId) >= MAX_SENT_STEPS_PER_ACCOUNT);
    }

    private void formatHistoryPage(Step step, DirectBuffer events) {
        unformattedBytes += events.capacity();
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
                        delivery -> {
                            unformattedBytes -= events.capacity();
                            endStep(step);
                            delivery.run();
                        });
    }

    private void checkStep(Step step, long nowNanos) {
        if (isHeldBack(step)) {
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
            endStep(step);
            step.receiver.onFailure(failure);
        }
    }

    private void sendIfDue(Step step, long nowNanos) {
        PendingQuery query = step.query;
        ShardChannel channel = channels.get(query.shardId);
        boolean due = step.sentTerm != channel.getTerm() || nowNanos - step.sentNanos >= RESEND_INTERVAL_NANOS;
        if (!due
                || !channel.isEstablished()
                || isHeldBack(step)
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
            if (!step.counted && !step.receiver.isShared()) {
                step.counted = true;
                sentStepCountsByAccountId.incrementAndGet(query.accountId);
            }
        }
    }
}
