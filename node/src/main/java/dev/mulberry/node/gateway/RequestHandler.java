package dev.mulberry.node.gateway;

import static dev.mulberry.node.gateway.Rejection.selectFirst;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.protocol.AmendDecoder;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.CancelDecoder;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.MassCancelDecoder;
import dev.mulberry.protocol.OrderDecoder;
import dev.mulberry.protocol.PostDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.WithdrawRequestDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Turns trading requests into engine commands and routes them. The account in a command always comes from the session,
 * so a client cannot name another account's posting or order.
 */
final class RequestHandler {
    private static final int UNKNOWN_SHARD = -1;

    private static final Rejection NOT_SUBSCRIBED =
            new Rejection(Reason.PROTOCOL_VIOLATION, "SubscribeReports must precede the first request");
    private static final Rejection SHARD_NOT_SELECTED =
            new Rejection(Reason.NOT_PERMITTED, "SelectShards left out the shard of instrumentId");
    private static final Rejection OPERATOR_REQUEST =
            new Rejection(Reason.NOT_PERMITTED, "an operator or viewer cannot trade");
    private static final Rejection REPLAY_PENDING =
            new Rejection(Reason.OVERLOADED, "the session is still replaying earlier reports of this shard");
    private static final Rejection INPUT_BACKLOG =
            new Rejection(Reason.OVERLOADED, "the session sends faster than its gateway reads");
    private static final Rejection WITHDRAWAL_REFUSED = new Rejection(
            Reason.OUTCOME_UNKNOWN, "a WithdrawRequest of the mass cancel was refused, and the rest may have run");

    private static final Rejection RATE_LIMIT =
            new Rejection(Reason.RATE_LIMIT, "the account has exceeded its limit of requests per second");

    private final PostDecoder post = new PostDecoder();
    private final AmendDecoder amend = new AmendDecoder();
    private final OrderDecoder order = new OrderDecoder();
    private final CancelDecoder cancel = new CancelDecoder();
    private final MassCancelDecoder massCancel = new MassCancelDecoder();
    private final CommandWriter commands = new CommandWriter();
    /** The cursor of the request being handled. */
    private final Cursor cursor = new Cursor();

    private final GatewayContext context;
    private final List<ShardChannel> channels;
    private final LongAdder requestCounter;
    /** A copy of a mapping that never changes. It stays in the CPU cache, which 60,000 instrument objects do not. */
    private byte[] shardByInstrument = new byte[0];

    RequestHandler(GatewayContext context, List<ShardChannel> channels) {
        this.context = context;
        this.channels = channels;
        requestCounter = context.getCounter("gateway_requests");
    }

    void onPost(Session session, Frame frame) {
        frame.decode(post);
        int shardId = findShard(post.instrumentId());
        boolean checksEarlierCopy = needsEarlierCopyCheck(post.senderTag(), post.resend());
        if (shedRequest(session, post.requestId(), checksEarlierCopy, shardId, /* isPost= */ true)) {
            session.getMassCancels().recordRefusal(post.requestId(), post.instrumentId());
            return;
        }
        cursor.setAll(post.cursor(0), post.cursor(1), post.cursor(2));
        if (validateArguments(session, post.requestId(), RequestValidator.checkPost(session.getAccount(), post))) {
            int length = commands.writePost(
                    session.getAccount().id(),
                    post.requestId(),
                    post.instrumentId(),
                    post.side(),
                    post.price(),
                    post.quantity(),
                    post.minQuantity(),
                    post.suspendAfterSilenceMillis());
            commands.setDefaultSuspendAfterMillis(
                    SuspensionDefaults.selectTimeoutMillis(session.getAccount(), session.getDisconnectTimeoutMillis()));
            commands.setReplacedRequestId(
                    frame.hasFieldsUpTo(PostDecoder.senderTagEncodingOffset()) ? post.replacedRequestId() : 0);
            Rejection ruleRejection =
                    checkRules(session, post.instrumentId(), post.price(), post.quantity(), post.resend());
            commands.setSenderFields(post.senderTag(), post.expiryTimestamp());
            length = appendClientReference(length, post);
            PendingCommand command = createCommand(session, post.requestId(), post.instrumentId(), length, false);
            command.ruleRejection = ruleRejection;
            routeCommand(shardId, command, checksEarlierCopy);
        }
    }

    void onAmend(Session session, Frame frame) {
        frame.decode(amend);
        int shardId = findShard(amend.instrumentId());
        boolean checksEarlierCopy = needsEarlierCopyCheck(amend.senderTag(), amend.resend());
        if (shedRequest(session, amend.requestId(), checksEarlierCopy, shardId, /* isPost= */ false)) {
            return;
        }
        cursor.setAll(amend.cursor(0), amend.cursor(1), amend.cursor(2));
        if (validateArguments(session, amend.requestId(), RequestValidator.checkAmend(session.getAccount(), amend))) {
            int length = commands.writeAmend(
                    session.getAccount().id(),
                    amend.requestId(),
                    amend.instrumentId(),
                    amend.targetRequestId(),
                    amend.price(),
                    amend.quantity());
            Rejection ruleRejection =
                    checkRules(session, amend.instrumentId(), amend.price(), amend.quantity(), amend.resend());
            commands.setSenderFields(amend.senderTag(), amend.expiryTimestamp());
            PendingCommand command = createCommand(session, amend.requestId(), amend.instrumentId(), length, false);
            command.ruleRejection = ruleRejection;
            routeCommand(shardId, command, checksEarlierCopy);
        }
    }

    void onOrder(Session session, Frame frame) {
        frame.decode(order);
        int shardId = findShard(order.instrumentId());
        boolean checksEarlierCopy = needsEarlierCopyCheck(order.senderTag(), order.resend());
        if (shedRequest(session, order.requestId(), checksEarlierCopy, shardId, /* isPost= */ false)) {
            session.getMassCancels().recordRefusal(order.requestId(), order.instrumentId());
            return;
        }
        cursor.setAll(order.cursor(0), order.cursor(1), order.cursor(2));
        if (validateArguments(session, order.requestId(), RequestValidator.checkOrder(session.getAccount(), order))) {
            int length = commands.writeOrder(
                    session.getAccount().id(),
                    order.requestId(),
                    order.instrumentId(),
                    order.side(),
                    order.timeInForce(),
                    order.price(),
                    order.quantity(),
                    order.minQuantity(),
                    order.quotaWaitMillis(),
                    RequestValidator.getPriceProtectionBps(order));
            commands.setReplacedTimestamp(
                    frame.hasFieldsUpTo(OrderDecoder.senderTagEncodingOffset()) ? order.replacedTimestamp() : 0);
            Rejection ruleRejection =
                    checkRules(session, order.instrumentId(), order.price(), order.quantity(), order.resend());
            commands.setSenderFields(order.senderTag(), order.expiryTimestamp());
            length = appendClientReference(length, order);
            PendingCommand command = createCommand(session, order.requestId(), order.instrumentId(), length, false);
            command.ruleRejection = ruleRejection;
            routeCommand(shardId, command, checksEarlierCopy);
        }
    }

    void onCancel(Session session, Frame frame) {
        frame.decode(cancel);
        cursor.setAll(_ -> LogPosition.START);
        long targetRequestId = cancel.targetRequestId();
        Rejection rejection = RequestValidator.checkRequestId("targetRequestId", targetRequestId);
        if (validateRequest(session, cancel.requestId(), rejection)) {
            int length = commands.writeCancel(
                    session.getAccount().id(), cancel.requestId(), cancel.instrumentId(), targetRequestId);
            PendingCommand command = createCommand(session, cancel.requestId(), cancel.instrumentId(), length, true);
            int shardId = findShard(command.instrumentId);
            // The shard may reject a cancel whose target has a later id, but only a session with its stream can be told
            // so.
            boolean isAcceptedOnceApplied = targetRequestId < command.requestId || !session.hasShard(shardId);
            command.cancelTargetId = isAcceptedOnceApplied ? targetRequestId : PendingCommand.NO_TARGET;
            routeCommand(shardId, command, /* checksEarlierCopy= */ false);
        }
    }

    void onMassCancel(Session session, Frame frame) {
        long requestId = frame.decode(massCancel).requestId();
        int instrumentId = massCancel.instrumentId();
        cursor.setAll(_ -> LogPosition.START);

        if (!validateRequest(session, requestId, /* argumentRejection= */ null)) {
            return;
        }
        SessionMassCancels massCancels = session.getMassCancels();
        int shardCount = instrumentId == Protocol.ALL_INSTRUMENTS ? channels.size() : 1;
        long ageMillis = massCancel.ageMillis() == MassCancelDecoder.ageMillisNullValue() ? 0 : massCancel.ageMillis();
        PendingCommand.MassCancelProgress progress = massCancels.startCopy(requestId, shardCount, ageMillis != 0);
        if (progress.refused) {
            context.rejectRequest(session, requestId, WITHDRAWAL_REFUSED);
        }
        massCancels.recordMassCancel(
                requestId,
                instrumentId,
                (targetId, targetInstrumentId) ->
                        submitWithdrawal(session, requestId, targetInstrumentId, targetId, /* atAllSites= */ false));
        int length = commands.writeMassCancel(
                session.getAccount().id(),
                requestId,
                instrumentId,
                /* afterReconnection= */ false,
                ageMillis == 0 ? CommandWriter.AGE_OF_FIRST_COPY : Math.max(0, ageMillis),
                massCancel.senderId());
        if (massCancel.generated() == BooleanType.TRUE) {
            commands.markMassCancelAsGenerated();
        }
        context.spendRows((long) SessionInput.ROWS_PER_MESSAGE * shardCount);
        for (int shardId = 0; shardId < shardCount; shardId++) {
            PendingCommand command = createCommand(session, requestId, instrumentId, length, true);
            command.massCancel = progress;
            if (instrumentId == Protocol.ALL_INSTRUMENTS) {
                channels.get(shardId).submitCommand(command);
            } else {
                routeCommand(findShard(command.instrumentId), command, /* checksEarlierCopy= */ false);
            }
        }
    }

    void onWithdrawRequest(Session session, Frame frame) {
        WithdrawRequestDecoder request = frame.decode(new WithdrawRequestDecoder());
        cursor.setAll(_ -> LogPosition.START);
        if (!validateRequest(
                session,
                request.massCancelId(),
                RequestValidator.checkRequestId("targetRequestId", request.targetRequestId()))) {
            return;
        }
        session.getMassCancels().prepareCopy(request.massCancelId());
        submitWithdrawal(
                session,
                request.massCancelId(),
                request.instrumentId(),
                request.targetRequestId(),
                request.atAllSitesRaw() != 0);
    }

    private void submitWithdrawal(
            Session session, long massCancelId, int instrumentId, long targetRequestId, boolean atAllSites) {
        int shardId = findShard(instrumentId);
        if (shardId != UNKNOWN_SHARD) {
            channels.get(shardId)
                    .submitCommand(context.getCommandPool()
                            .acquireWithdrawal(session, massCancelId, instrumentId, targetRequestId, atAllSites));
        }
    }

    /**
     * Refuses a request for overload, and returns whether it did. This comes before validation and encoding, because at
     * three times its capacity a loop refuses two requests for each that it serves.
     */
    private boolean shedRequest(
            Session session, long requestId, boolean checksEarlierCopy, int shardId, boolean isPost) {
        if (shardId != UNKNOWN_SHARD && session.isSubscribed()) {
            session.prefetchStream(shardId);
            context.keepLoadedValue(
                    channels.get(shardId).getProgress().getCursor().get(0));
        }
        boolean backlogged = session.shedsNextRequest(isPost);
        if (shardId == UNKNOWN_SHARD
                || (!backlogged && channels.get(shardId).admitsRequest(session.getUsage(), isPost))) {
            return false;
        }
        requestCounter.increment();
        channels.get(shardId)
                .refuseRequest(
                        session,
                        requestId,
                        checksEarlierCopy,
                        backlogged ? INPUT_BACKLOG : AdmissionControl.OVERLOADED);
        return true;
    }

    /** A client that tags a request knows all its copies, and one that marks a resend knows that it cannot. */
    private static boolean needsEarlierCopyCheck(int senderTag, BooleanType resend) {
        return senderTag == Protocol.NO_SENDER_TAG && resend != BooleanType.TRUE;
    }

    /** Applies the checks that all requests share, and answers the request if it is invalid. */
    private boolean validateRequest(Session session, long requestId, @Nullable Rejection argumentRejection) {
        requestCounter.increment();
        Rejection rejection = session.readsAllAccounts() ? OPERATOR_REQUEST : null;
        rejection = selectFirst(rejection, session.isSubscribed() ? null : NOT_SUBSCRIBED);
        rejection = selectFirst(rejection, RequestValidator.checkRequestId("requestId", requestId));
        rejection = selectFirst(rejection, RequestValidator.checkCursor(cursor));
        rejection = selectFirst(rejection, argumentRejection);
        if (rejection != null) {
            context.rejectRequest(session, requestId, rejection);
        }
        return rejection == null;
    }

    /** Like {@link #validateRequest}, for a rejection that depends only on the request and the account's role. */
    private boolean validateArguments(Session session, long requestId, @Nullable Rejection rejection) {
        if (rejection == null || session.readsAllAccounts() || !session.isSubscribed()) {
            return validateRequest(session, requestId, rejection);
        }
        requestCounter.increment();
        context.rejectRequest(session, requestId, rejection, EarlierCopy.INVALID);
        return false;
    }

    /**
     * Returns the refusal of the command that was just written, if it breaks an operator's rule. An earlier copy of a
     * resend may have passed older rules and still be in transit, so its command gets a logged rejection instead.
     */
    private @Nullable Rejection checkRules(
            Session session, int instrumentId, long price, long quantity, BooleanType resend) {
        Rejection rejection = selectFirst(
                RequestValidator.checkQuantityLimit(session.getAccount(), quantity),
                InstrumentValidator.checkTerms(context.getNode().getReferenceData(), instrumentId, price, quantity));
        if (rejection == null || resend != BooleanType.TRUE) {
            return rejection;
        }
        commands.setRejectionReason(rejection.getReason());
        return null;
    }

    /** The client's texts are all that follows the block of {@code request}. */
    private int appendClientReference(int commandLength, MessageDecoderFlyweight request) {
        int textLength = request.offset() + request.sbeDecodedLength() - request.limit();
        return commands.appendClientReference(commandLength, request.buffer(), request.limit(), textLength);
    }

    private PendingCommand createCommand(
            Session session, long requestId, int instrumentId, int length, boolean isCancel) {
        PendingCommand command = context.getCommandPool().acquireCommand(session, commands.getBuffer(), length);
        command.requestId = requestId;
        command.instrumentId = instrumentId;
        command.cancel = isCancel;
        command.cancelTargetId = PendingCommand.NO_TARGET;
        command.arrivalNanos = session.getLastReceiveNanos();
        command.requiredCursor.setAll(cursor.get(0), cursor.get(1), cursor.get(2));
        return command;
    }

    private void routeCommand(int shardId, PendingCommand command, boolean checksEarlierCopy) {
        if (shardId == UNKNOWN_SHARD) {
            NodeContext node = context.getNode();
            context.rejectCommand(
                    command,
                    Rejection.ofUnknownInstrument(command.instrumentId).replaceIfStale(node, node.getReferenceData()));
            return;
        }
        Rejection rejection = checkLoad(shardId, command);
        if (rejection == null) {
            channels.get(shardId).submitCommand(command);
        } else {
            channels.get(shardId).refuseRequest(command.getSession(), command.requestId, checksEarlierCopy, rejection);
            if (command.withdrawable) {
                command.getSession().getMassCancels().recordRefusal(command.requestId, command.instrumentId);
            }
            context.getCommandPool().releaseCommand(command);
        }
    }

    private int findShard(int instrumentId) {
        if (instrumentId >= shardByInstrument.length) {
            List<Instrument> instruments = context.getNode().getReferenceData().getInstruments();
            int knownCount = shardByInstrument.length;
            if (instrumentId < instruments.size()) {
                shardByInstrument = Arrays.copyOf(shardByInstrument, instruments.size());
                instruments
                        .subList(knownCount, instruments.size())
                        .forEach(added -> shardByInstrument[added.id()] = (byte) added.shard());
            }
        }
        return instrumentId >= 0 && instrumentId < shardByInstrument.length
                ? shardByInstrument[instrumentId]
                : UNKNOWN_SHARD;
    }

    private @Nullable Rejection checkLoad(int shardId, PendingCommand command) {
        Session session = command.getSession();
        if (command.cancel) {
            return null;
        }
        if (!session.hasShard(shardId)) {
            return SHARD_NOT_SELECTED;
        }
        if (session.isReplayOverdue(shardId, command.arrivalNanos)) {
            return REPLAY_PENDING;
        }
        Account account = session.getAccount();
        boolean permitted = account.maxRequestsPerSecond() == Account.UNLIMITED
                || command.ruleRejection != null
                || session.getRateLimiter().tryAcquirePermit(account.maxRequestsPerSecond(), command.arrivalNanos);
        return permitted ? null : RATE_LIMIT;
    }
}
