package dev.mulberry.node.gateway;

import dev.mulberry.node.access.AccessLog;
import dev.mulberry.node.access.AccessQueue;
import dev.mulberry.node.access.AccessRecord;
import dev.mulberry.node.access.AccessRecord.Kind;
import dev.mulberry.node.access.AccessSearch;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.protocol.AccessLogPageEncoder;
import dev.mulberry.protocol.AccessLogQueryDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Passes a gateway loop's logons and refusals to the node's {@link AccessLog}, and answers its clients' queries of that
 * log.
 */
final class AccessRecorder {
    private static final int MAX_SEARCHES_PER_ACCOUNT = 8;

    private final GatewayContext context;
    private final AccessLog log;
    private final AccessQueue refusals;
    private final Frame sharedFrame = new Frame();

    /** The session whose message is in {@link #sharedFrame}, while the loop handles that message. */
    private @Nullable Session dispatchingSession;

    AccessRecorder(GatewayContext context, AccessLog log) {
        this.context = context;
        this.log = log;
        refusals = log.getQueue(Kind.REFUSAL);
    }

    /** Returns the frame through which the loop must read every client message. */
    Frame getSharedFrame() {
        return sharedFrame;
    }

    void setDispatchingSession(@Nullable Session session) {
        dispatchingSession = session;
    }

    /**
     * Allocates nothing unless the limits admit the record.
     *
     * @param command the refused command, if the request has got that far
     */
    void recordRefusal(Session session, long requestId, Rejection rejection, @Nullable PendingCommand command) {
        if (!refusals.admitRecord(session.getUsage().refusalLimiter, session.getLastReceiveNanos())) {
            return;
        }
        AccessRecord record = new AccessRecord(Kind.REFUSAL, readTimestamp())
                .put("account", session.getAccount().name())
                .put("request_id", requestId)
                .put("reason", rejection.getReason())
                .put("detail", rejection.getDetail());
        RefusedRequest request = new RefusedRequest(context.getNode().getReferenceData(), record);
        if (command != null) {
            request.describeCommand(command);
        } else if (session.equals(dispatchingSession)) {
            request.describeMessage(sharedFrame, requestId);
        }
        refusals.addRecord(record);
    }

    void recordLogon(Session session, int schemaVersion) {
        AccessQueue logons = log.getQueue(Kind.LOGON);
        if (logons.admitRecord(session.getUsage().logonLimiter, context.getNowNanos())) {
            logons.addRecord(new AccessRecord(Kind.LOGON, readTimestamp())
                    .put("account", session.getAccount().name())
                    .put("address", session.getRemoteAddress())
                    .put("schema_version", schemaVersion));
        }
    }

    /** A name that no account has is not recorded, because it may be a mistyped secret. */
    void recordRefusedLogon(Session session, @Nullable Account account, Reason reason, String detail) {
        AccessQueue refusedLogons = log.getQueue(Kind.REFUSED_LOGON);
        if (refusedLogons.admitRecord(context.getNowNanos())) {
            refusedLogons.addRecord(new AccessRecord(Kind.REFUSED_LOGON, readTimestamp())
                    .put("account", account == null ? "" : account.name())
                    .put("address", session.getRemoteAddress())
                    .put("reason", reason)
                    .put("detail", detail));
        }
    }

    void onAccessLogQuery(Session session, Frame frame) {
        AccessLogQueryDecoder query = frame.decode(new AccessLogQueryDecoder());
        long queryId = query.queryId();
        String ownName = session.getAccount().name();
        String account = query.account().isEmpty() && !session.readsAllAccounts() ? ownName : query.account();
        AccountUsage usage = session.getUsage();
        ReferenceData referenceData = context.getNode().getReferenceData();
        if (!session.readsAllAccounts() && !account.equals(ownName)) {
            session.rejectQuery(
                    queryId,
                    new Rejection(Reason.NOT_PERMITTED, "only an operator or a viewer can select another account"));
        } else if (!account.isEmpty() && referenceData.findAccount(account) == null) {
            session.rejectQuery(
                    queryId,
                    new Rejection(Reason.INVALID_ARGUMENT, "there is no account '" + account + "'")
                            .replaceIfStale(context.getNode(), referenceData));
        } else if (usage.accessSearchCount == MAX_SEARCHES_PER_ACCOUNT) {
            session.rejectQuery(
                    queryId,
                    new Rejection(
                            Reason.OVERLOADED,
                            "the account has " + MAX_SEARCHES_PER_ACCOUNT + " unanswered queries of the access log"));
        } else {
            usage.accessSearchCount++;
            AccessSearch.Selection selection =
                    new AccessSearch.Selection(account, query.requestId(), query.minTimestamp());
            new AccessSearch(log, selection, context.getBackgroundExecutor(), result -> {
                        usage.accessSearchCount--;
                        if (!session.isClosed()) {
                            sendResult(session, queryId, result);
                        }
                    })
                    .start(readTimestamp());
        }
    }

    private static void sendResult(Session session, long queryId, AccessSearch.Result result) {
        if (result.failure() != null) {
            session.rejectQuery(
                    queryId, new Rejection(Reason.UNAVAILABLE, "a file of this node's access log is unreadable"));
            return;
        }
        FrameWriter output = session.getOutput();
        output.endFrame(output.beginFrame(new AccessLogPageEncoder())
                .queryId(queryId)
                .truncated(Protocol.encodeBoolean(result.truncated()))
                .droppedCount(result.droppedCount())
                .putRecords(result.lines(), 0, result.lines().length));
        session.closeIfOverflowing();
    }

    private long readTimestamp() {
        return AccessLog.readTimestamp(context.getNode(), context.getWallNanos());
    }
}
