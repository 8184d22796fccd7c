package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.Cursor;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.QueryRejectedDecoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestStatusQueryEncoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a few query steps of each session at a time, so that no session can flood the leaders or its own output.
 *
 * <p>A query releases its slot after each step, and new and unfinished queries take turns. A short query therefore
 * never waits for the end of a long search through history, nor the search for a stream of short queries.
 */
final class SessionQueries implements CommandQueue.DuplicateListener {
    private static final int MAX_RUNNING_COUNT = 16;

    private static final Rejection ANSWER_UNAVAILABLE =
            new Rejection(Reason.OUTCOME_UNKNOWN, "the request has already run, and its answer could not be read");

    /** A client retries a cancel after {@code OUTCOME_UNKNOWN}, which would never end. */
    private static final Rejection CANCEL_ANSWER_ARCHIVED =
            new Rejection(Reason.HISTORY_EXPIRED, "the cancel has already run, and its answer has been archived");

    private final Map<Session, Backlog> backlogsBySession = new HashMap<>();
    private final GatewayContext context;
    private final List<ShardChannel> channels;
    private final QueryRouter router;
    private final MemoryLimit memory;

    SessionQueries(GatewayContext context, List<ShardChannel> channels, QueryRouter router) {
        this.context = context;
        this.channels = channels;
        this.router = router;
        memory = context.getMemoryLimit(ClientResource.QUERIES);
    }

    void submitQuery(Session session, long queryId, PendingQuery query) {
        enqueueCall(new Call(session, query, rejection -> session.rejectQuery(queryId, rejection)));
    }

    @Override
    public void onDuplicate(int shardId, PendingCommand command, long firstPosition) {
        Session session = command.getSession();
        long requestId = command.requestId;
        FrameWriter frame = new FrameWriter();
        frame.endFrame(frame.beginFrame(new RequestStatusQueryEncoder())
                .instrumentId(command.instrumentId)
                .requestId(requestId));
        PendingQuery query =
                new PendingQuery(shardId, frame, session.getAccount().id(), new Cursor());
        query.duplicatePosition = firstPosition;
        context.getCounter("gateway_repeated_answers").increment();
        boolean isCancel = command.cancel;
        Call call = new Call(session, query, failure -> {
            boolean isFinal = isCancel && failure.getReason() == Reason.HISTORY_EXPIRED;
            context.rejectRequest(session, requestId, isFinal ? CANCEL_ANSWER_ARCHIVED : ANSWER_UNAVAILABLE);
        });
        call.retriesAfterTimeout = !isCancel;
        enqueueCall(call);
    }

    private void enqueueCall(Call call) {
        Rejection rejection = memory.acquireUnit(call.session.getUsage());
        if (rejection != null) {
            call.failureHandler.accept(rejection);
            return;
        }
        Backlog backlog = backlogsBySession.computeIfAbsent(call.session, _ -> new Backlog());
        if (backlog.runningCount < MAX_RUNNING_COUNT) {
            backlog.runningCount++;
            router.submitQuery(call.query, call);
        } else {
            backlog.newCalls.add(call);
        }
    }

    private static @Nullable Rejection findQueryRejection(DirectBuffer frames) {
        List<Rejection> rejections = new ArrayList<>();
        new FrameReader().read(frames, 0, frames.capacity(), frame -> {
            if (frame.getTemplateId() == QueryRejectedDecoder.TEMPLATE_ID) {
                QueryRejectedDecoder rejected = frame.decode(new QueryRejectedDecoder());
                rejections.add(new Rejection(rejected.reason(), rejected.detail()));
            }
        });
        return rejections.isEmpty() ? null : rejections.getFirst();
    }

    private Backlog getBacklog(Session session) {
        return Objects.requireNonNull(backlogsBySession.get(session));
    }

    private void startNextCall(Session session) {
        Backlog backlog = getBacklog(session);
        Call next = session.isClosed() ? null : backlog.takeNextCall();
        if (next != null) {
            router.submitQuery(next.query, next);
        } else if (--backlog.runningCount == 0) {
            backlogsBySession.remove(session);
            memory.addUnits(session.getUsage(), -backlog.newCalls.size() - backlog.unfinishedCalls.size());
        }
    }

    private static final class Backlog {
        final ArrayDeque<Call> newCalls = new ArrayDeque<>();
        final ArrayDeque<Call> unfinishedCalls = new ArrayDeque<>();
        int runningCount;
        private boolean lastCallWasNew;

        @Nullable
        Call takeNextCall() {
            lastCallWasNew = unfinishedCalls.isEmpty() || (!lastCallWasNew && !newCalls.isEmpty());
            return (lastCallWasNew ? newCalls : unfinishedCalls).poll();
        }
    }

    private final class Call implements PendingQuery.Receiver {
        final Session session;
        final PendingQuery query;
        final Consumer<Rejection> failureHandler;

        /**
         * A request that is known to have run waits for its answer. A client retries a cancel itself, perhaps at a
         * better node.
         */
        boolean retriesAfterTimeout;

        Call(Session session, PendingQuery query, Consumer<Rejection> failureHandler) {
            this.session = session;
            this.query = query;
            this.failureHandler = failureHandler;
        }

        @Override
        public boolean isReady() {
            return session.isWritable();
        }

        @Override
        public boolean isClosed() {
            return session.isClosed();
        }

        @Override
        public boolean isStreamStarting() {
            return session.isStreamStarting(query.shardId);
        }

        @Override
        public void onResult(DirectBuffer frames, boolean last) {
            Rejection repeatFailure = query.duplicatePosition == 0 ? null : findQueryRejection(frames);
            if (repeatFailure != null) {
                onFailure(repeatFailure);
                return;
            }
            session.getOutput().appendFrames(frames, 0, frames.capacity());
            if (query.duplicatePosition != 0 && !session.isClosed()) {
                new FrameReader().read(frames, 0, frames.capacity(), this::confirmRepeatedFill);
            }
            session.closeIfOverflowing();
            if (last) {
                memory.addUnits(session.getUsage(), -1);
            } else {
                getBacklog(session).unfinishedCalls.add(this);
            }
            startNextCall(session);
        }

        @Override
        public void onFailure(Rejection rejection) {
            if (retriesAfterTimeout && rejection.equals(CommandQueue.UNAVAILABLE) && !session.isClosed()) {
                getBacklog(session).unfinishedCalls.add(this);
            } else {
                memory.addUnits(session.getUsage(), -1);
                failureHandler.accept(rejection);
            }
            startNextCall(session);
        }

        private void confirmRepeatedFill(Frame frame) {
            if (frame.getTemplateId() != ExecutionReportDecoder.TEMPLATE_ID) {
                return;
            }
            ExecutionReportDecoder report = frame.decode(new ExecutionReportDecoder());
            if (report.reportType() == ReportType.FILL) {
                Confirmations confirmations =
                        channels.get(query.shardId).getReports().getConfirmations();
                int origin = MessageBounds.checkField("origin", report.origin(), 0, Protocol.MAX_SITE_COUNT - 1);
                confirmations.addUnorderedFills(session, origin, report.position());
            }
        }
    }
}
