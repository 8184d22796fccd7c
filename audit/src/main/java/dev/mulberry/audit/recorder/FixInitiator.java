package dev.mulberry.audit.recorder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mulberry.audit.record.FixLog;
import dev.mulberry.audit.record.FixLog.Fields;
import dev.mulberry.client.model.AccountDefinition;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Scanner;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultSessionFactory;
import quickfix.InvalidMessage;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.Responder;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.field.ClOrdID;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NoPartyIDs;
import quickfix.field.PartyID;
import quickfix.field.Password;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.QuoteID;
import quickfix.field.TransactTime;

/**
 * A stock QuickFIX/J initiator that records its application messages. It reconnects, resends and validates each answer
 * against the FIX 4.4 dictionary; an answer that fails is not recorded, so the checks miss it. Thread-safe.
 */
final class FixInitiator extends ApplicationAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(FixInitiator.class);
    private static final Duration RECONNECT_INTERVAL = Duration.ofSeconds(1);
    private static final Pattern MESSAGE = Pattern.compile("(?s).*?\\x0110=\\d{3}\\x01");

    private final int accountId;
    private final String secret;
    private final Session session;
    private final Queue<Fields> requests = new ConcurrentLinkedQueue<>();
    private final Queue<Fields> answers = new ConcurrentLinkedQueue<>();
    private final Set<Fields> distinctAnswers = ConcurrentHashMap.newKeySet();
    private final Set<Fields> answersSentSinceLogon = ConcurrentHashMap.newKeySet();
    private final Set<String> resentIds = ConcurrentHashMap.newKeySet();
    private final Set<String> currentQuoteIds = ConcurrentHashMap.newKeySet();
    private volatile String lastQuoteId = "";
    private volatile int logonSequence;

    FixInitiator(AccountDefinition account, int accountId, String senderSubId) {
        this.accountId = accountId;
        secret = account.secret();
        SessionID id = new SessionID("FIX.4.4", account.name(), senderSubId, "MULBERRY", SessionID.NOT_SET);
        SessionSettings settings = new SessionSettings();
        settings.setString(id, SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.INITIATOR_CONNECTION_TYPE);
        settings.setBool(id, Session.SETTING_NON_STOP_SESSION, true);
        settings.setLong(id, Session.SETTING_HEARTBTINT, 30);
        settings.setLong(id, "ReconnectInterval", RECONNECT_INTERVAL.toSeconds());
        try {
            session = new DefaultSessionFactory(this, new MemoryStoreFactory(), new SLF4JLogFactory(settings))
                    .create(id, settings);
        } catch (ConfigError e) {
            throw new IllegalStateException("cannot create FIX session " + id, e);
        }
    }

    /** Keeps the session connected until the thread is interrupted. */
    void runConnections(FixGatewayProcess gateway) throws InterruptedException, IOException {
        while (true) {
            try (Socket socket = gateway.openSocket();
                    Scanner input = new Scanner(socket.getInputStream(), ISO_8859_1)) {
                session.setResponder(new SocketResponder(socket));
                session.next();
                for (String text; (text = input.findWithinHorizon(MESSAGE, 0)) != null; ) {
                    session.next(MessageUtils.parse(session, text));
                }
            } catch (Exception e) {
                LOG.info("The connection of {} failed: {}", session.getSessionID(), e.toString());
            }
            session.disconnect("the connection ended", /* logError= */ false);
            Thread.sleep(RECONNECT_INTERVAL.multipliedBy(11).dividedBy(10));
        }
    }

    /** Without a connection, the request is stored, and resent when the gateway asks for it. */
    void sendRequest(Fields request) {
        Message message = new Message();
        request.valuesByTag()
                .forEach((tag, value) -> (tag == MsgType.FIELD ? message.getHeader() : message).setString(tag, value));
        message.setField(new TransactTime());
        requests.add(request);
        message.getOptionalString(QuoteID.FIELD).ifPresent(quoteId -> lastQuoteId = quoteId);
        session.send(message);
    }

    /** Asks for a sequence reset with the right password and a stale SendingTime, which must not affect the session. */
    void sendInvalidLogon(FixGatewayProcess gateway) throws InvalidMessage {
        String logon = "8=FIX.4.4|9=0|35=A|34=1|49=" + session.getSessionID().getSenderCompID()
                + "|52=20000101-00:00:00|56=MULBERRY|98=0|108=30|141=Y|554=" + secret + "|10=000|";
        try (Socket socket = gateway.openSocket()) {
            socket.getOutputStream()
                    .write(new Message(logon.replace('|', '\u0001'), /* validate= */ false)
                            .toString()
                            .getBytes(ISO_8859_1));
            var _ = socket.getInputStream().readAllBytes();
        } catch (IOException e) {
            LOG.debug("The gateway is restarting", e);
        }
    }

    boolean isLoggedOn() {
        return session.isLoggedOn();
    }

    int countAnswers() {
        return answers.size();
    }

    FixLog getLog() {
        return new FixLog(
                accountId,
                List.copyOf(requests),
                List.copyOf(answers),
                Set.copyOf(resentIds),
                Set.copyOf(currentQuoteIds));
    }

    @Override
    public void toAdmin(Message message, SessionID id) {
        if (getType(message).equals(MsgType.LOGON)) {
            message.setString(Password.FIELD, secret);
            logonSequence = getSequence(message);
        }
    }

    @Override
    public void onLogon(SessionID id) {
        answersSentSinceLogon.clear();
    }

    @Override
    public void toApp(Message message, SessionID id) {
        if (message.getHeader().isSetField(PossDupFlag.FIELD) && getSequence(message) < logonSequence) {
            message.getOptionalString(ClOrdID.FIELD)
                    .or(() -> message.getOptionalString(QuoteID.FIELD))
                    .ifPresent(resentIds::add);
        }
    }

    @Override
    public void fromApp(Message message, SessionID id) {
        Map<Integer, String> valuesByTag = new TreeMap<>(Map.of(MsgType.FIELD, getType(message)));
        message.iterator()
                .forEachRemaining(field ->
                        valuesByTag.put(field.getTag(), field.getObject().toString()));
        message.getGroups(NoPartyIDs.FIELD)
                .forEach(party -> valuesByTag.put(
                        PartyID.FIELD, party.getOptionalString(PartyID.FIELD).orElseThrow()));
        Fields answer = new Fields(valuesByTag);
        // A client must discard a copy with PossResend. The gateway copies only what it sent before the Logon, so any
        // other repeat is checked.
        if (!distinctAnswers.add(answer)
                && message.getHeader().isSetField(PossResend.FIELD)
                && !answersSentSinceLogon.contains(answer)) {
            return;
        }
        if (!message.getHeader().isSetField(PossDupFlag.FIELD)) {
            answersSentSinceLogon.add(answer);
        }
        answers.add(answer);
        message.getOptionalString(QuoteID.FIELD).filter(lastQuoteId::equals).ifPresent(currentQuoteIds::add);
    }

    private static String getType(Message message) {
        return message.getHeader().getOptionalString(MsgType.FIELD).orElseThrow();
    }

    private static int getSequence(Message message) {
        return Integer.parseInt(
                message.getHeader().getOptionalString(MsgSeqNum.FIELD).orElseThrow());
    }

    private record SocketResponder(Socket socket) implements Responder {
        @Override
        public boolean send(String text) {
            try {
                socket.getOutputStream().write(text.getBytes(ISO_8859_1));
                return true;
            } catch (IOException _) {
                return false;
            }
        }

        @Override
        public void disconnect() {
            CloseHelper.quietClose(socket);
        }

        @Override
        public String getRemoteAddress() {
            return String.valueOf(socket.getRemoteSocketAddress());
        }
    }
}
