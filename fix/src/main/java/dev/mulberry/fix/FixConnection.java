package dev.mulberry.fix;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Reason;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.FieldMap;
import quickfix.Message;
import quickfix.Responder;
import quickfix.SessionID;
import quickfix.field.BeginString;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.Symbol;
import quickfix.field.TargetCompID;
import quickfix.field.Text;

/**
 * One client's socket: its authentication, and the joint lifetime of its {@link SessionLayer} and {@link VenueBridge}. Netty
 * calls it on the socket thread, where it only queues work for the gateway's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class FixConnection extends SimpleChannelInboundHandler<String> implements Responder {
    private static final Logger LOGGER = LoggerFactory.getLogger(FixConnection.class);
    private static final int LOGON_TIMEOUT_SECONDS = 15;
    private static final int TOKEN_INTERVAL_SECONDS = 10;

    private final GatewayContext context;
    private final Channel channel;
    private final ConnectionOutput output;
    private final StepQueue steps;

    /** Separate from the client's messages, so that a cancel does not wait behind a replay. */
    private final StepQueue reportSteps;

    private final CompletableFuture<Boolean> loggedOn = new CompletableFuture<>();
    private final CompletableFuture<Session> venueSession = new CompletableFuture<>();
    private final Future<?> timer;
    private @Nullable SessionID sessionId;
    private @Nullable VenueBridge bridge;
    private @Nullable SessionLayer session;
    private int ageSeconds;
    private boolean disconnected;

    /** Owned by the socket thread. */
    private boolean logonReceived;

    FixConnection(GatewayContext context, Channel channel) {
        this.context = context;
        this.channel = channel;
        Runnable overflowAction =
                () -> logOut(Reason.OVERLOADED + ": too many messages are queued; log on again to continue");
        this.output = new ConnectionOutput(channel, context.store(), context.commit());
        this.steps = new StepQueue(
                context.eventLoop(),
                context.commit(),
                paused -> channel.config().setAutoRead(!paused),
                overflowAction);
        this.reportSteps =
                new StepQueue(context.eventLoop(), context.commit(), new ReportFlowControl(), overflowAction);
        reportSteps.addStep(() -> loggedOn, () -> {});
        this.timer = context.eventLoop()
                .scheduleWithFixedDelay(() -> context.commit().runStep(this::runTimers), 1, 1, TimeUnit.SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext handlerContext, String text) {
        if (!logonReceived) {
            logonReceived = true;
            steps.addStep(() -> authenticateClient(text));
            steps.addStep(() -> Objects.requireNonNull(bridge).getVenueSession(), () -> completeLogon(text));
        } else {
            CompletableFuture<?> lookup = lookUpInstrument(text);
            steps.addStep(() -> lookup, () -> receiveMessage(text, lookup));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext handlerContext) {
        runAheadOfSteps(this::disconnect);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
        // The message of a TLS failure can hold a dump of plain text, such as a Logon sent without TLS.
        String reason = cause instanceof CorruptedFrameException
                ? String.valueOf(cause.getMessage())
                : Objects.requireNonNullElse(cause.getCause(), cause).getClass().getSimpleName();
        runAheadOfSteps(() -> logOut(reason));
    }

    @Override
    public boolean send(String message) {
        output.addMessage(message);
        return true;
    }

    @Override
    public void disconnect() {
        if (disconnected) {
            return;
        }
        disconnected = true;
        steps.close();
        reportSteps.close();
        timer.cancel(false);
        context.connections().remove(sessionId, this);
        if (session != null) {
            session.unregisterSession();
        }
        if (bridge != null) {
            context.commit().deferOutput(bridge::close);
        }
        context.commit().deferOutput(channel::close);
    }

    @Override
    public String getRemoteAddress() {
        return String.valueOf(channel.remoteAddress());
    }

    private void runAheadOfSteps(Runnable action) {
        context.eventLoop().execute(() -> context.commit().runStep(action));
    }

    private void authenticateClient(String logon) {
        LogonRequest request = new LogonRequest(logon, context.settings().cancelOnDisconnect());
        SessionID id = request.getSessionId();
        sessionId = id;
        try {
            request.requireValid();
        } catch (RequestRefusal refusal) {
            logOut(refusal.getText());
            return;
        }
        VenueBridge created = new VenueBridge(
                context, request.createVenueOptions(), context.readResumePoint(id), reportSteps, this::logOut);
        bridge = created;
        created.getVenueSession().thenAccept(venueSession::complete);
    }

    private void completeLogon(String logon) {
        SessionID id = Objects.requireNonNull(sessionId);
        VenueBridge venue = Objects.requireNonNull(bridge);
        if (venue.getVenueSession().isCompletedExceptionally()) {
            // The detail names nodes, which an unauthenticated client should not learn.
            logOut(getFailureReason(venue.getVenueSession()).name());
            return;
        }
        FixConnection previous = context.connections().put(id, this);
        if (previous != null) {
            previous.logOut("the session has logged on through another connection");
        }
        SessionStore store = context.openSessionStore(id);
        SessionLayer layer = new SessionLayer(
                id, id.getTargetSubID().isEmpty() ? RequestTranslator.MESSAGE_TYPES : Set.of(), store, this);
        session = layer;
        layer.receiveMessage(logon);
        if (layer.isLoggedOn()) {
            venue.start(store, layer::sendMessage);
            loggedOn.complete(true);
        } else {
            disconnect();
        }
    }

    /** A cancel needs no lookup, whose answer could arrive behind a replay. */
    private CompletableFuture<?> lookUpInstrument(String text) {
        String symbol = InboundMessage.readField(text, Symbol.FIELD);
        return symbol.isEmpty() || InboundMessage.readField(text, MsgType.FIELD).equals(MsgType.ORDER_CANCEL_REQUEST)
                ? venueSession
                : venueSession.thenCompose(venue -> venue.findInstrument(symbol));
    }

    private void receiveMessage(String text, CompletableFuture<?> lookup) {
        if (lookup.isCompletedExceptionally() && getFailureReason(lookup) != Reason.UNKNOWN_INSTRUMENT) {
            // The message's sequence number stays unused, so the client resends it. A refusal could drop a mass cancel.
            logOut(VenueBridge.UNAVAILABLE_TEXT);
            return;
        }
        Objects.requireNonNull(session).receiveMessage(text).forEach(Objects.requireNonNull(bridge)::onMessage);
    }

    private void runTimers() {
        ageSeconds++;
        if (session != null && bridge != null) {
            session.runTimers();
            if (ageSeconds % TOKEN_INTERVAL_SECONDS == 1) {
                bridge.saveResumeToken();
            }
        } else if (ageSeconds >= LOGON_TIMEOUT_SECONDS) {
            logOut("no logon within " + LOGON_TIMEOUT_SECONDS + " s");
        }
    }

    private void logOut(String reason) {
        if (disconnected) {
            return;
        }
        if (session != null) {
            session.logOut(reason);
        } else {
            LOGGER.info("Refused {}: {}", getRemoteAddress(), reason);
            if (sessionId != null) {
                send(formatRefusal(sessionId, reason));
            }
        }
        disconnect();
    }

    /** Formats a Logout outside any session, so that an unauthenticated client cannot use up a sequence number. */
    private static String formatRefusal(SessionID id, String reason) {
        Message logout =
                OutboundMessage.ofType(MsgType.LOGOUT).set(Text.FIELD, reason).message();
        FieldMap header = logout.getHeader();
        header.setString(BeginString.FIELD, id.getBeginString());
        header.setString(SenderCompID.FIELD, id.getSenderCompID());
        header.setString(TargetCompID.FIELD, id.getTargetCompID());
        header.setInt(MsgSeqNum.FIELD, 1);
        header.setUtcTimeStamp(SendingTime.FIELD, LocalDateTime.now(ZoneOffset.UTC));
        return logout.toString();
    }

    private static Reason getFailureReason(CompletableFuture<?> failed) {
        return failed.exceptionNow() instanceof MulberryException failure ? failure.getReason() : Reason.UNAVAILABLE;
    }

    /** Slows the venue's reports to the pace of the client, and a replay also to that of the database. */
    private final class ReportFlowControl implements StepQueue.FlowControl {
        @Override
        public void setSourcePaused(boolean paused) {
            // A future that is incomplete here holds only a pause: no step runs, and so none resumes, before the logon.
            venueSession.thenAccept(venue -> venue.setReportsPaused(paused));
        }

        @Override
        public boolean isOutputBlocked(boolean backlogged) {
            return output.isBlocked() || (backlogged && context.store().isDatabaseLagging());
        }
    }
}
