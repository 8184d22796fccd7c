package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.fix.message.FixText;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import quickfix.ApplicationAdapter;
import quickfix.DefaultMessageFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.HeartBtInt;
import quickfix.field.Password;
import quickfix.field.RefSeqNum;

/**
 * An unmodified QuickFIX/J initiator with its own MINA transport, over TLS 1.3. It validates every message against the
 * stock FIX 4.4 dictionary, and one that it rejects fails the test.
 */
final class StockClient extends ApplicationAdapter implements AutoCloseable {
    private static final int TIMEOUT_SECONDS = 30;

    private final BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
    private final CompletableFuture<Boolean> loggedOn = new CompletableFuture<>();
    private final SessionID sessionId;
    private final SocketInitiator initiator;

    StockClient(FixVenue venue, int gateway, String account) throws Exception {
        sessionId = new SessionID("FIX.4.4", account, "MULBERRY");
        SessionSettings settings = new SessionSettings();
        Map.of(
                        "ConnectionType",
                        "initiator",
                        "NonStopSession",
                        "Y",
                        "HeartBtInt",
                        "30",
                        "SocketConnectHost",
                        "127.0.0.1",
                        "SocketConnectPort",
                        Integer.toString(venue.getPort(gateway)),
                        "SocketUseSSL",
                        "Y",
                        "EnabledProtocols",
                        "TLSv1.3",
                        "SocketTrustStore",
                        venue.getTrustStoreFile().toString(),
                        "SocketTrustStorePassword",
                        FixVenue.TRUST_STORE_PASSWORD)
                .forEach((key, value) -> settings.setString(sessionId, key, value));
        initiator = new SocketInitiator(
                this, new MemoryStoreFactory(), settings, new SLF4JLogFactory(settings), new DefaultMessageFactory());
        initiator.start();
    }

    void awaitLogon() throws Exception {
        loggedOn.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    void sendMessage(String type, String fields) throws Exception {
        Session session = Session.lookupSession(sessionId);
        assertThat(session.send(
                        new Message(FixText.frameBody("35=" + type + "|" + fields + "|"), session.getDataDictionary())))
                .isTrue();
    }

    /** Sends a message that needs a TransactTime. */
    void sendRequest(String type, String fields) throws Exception {
        sendMessage(type, fields + "|60=" + FixText.formatTime(Instant.now()));
    }

    String receiveMessage() throws InterruptedException {
        String message = inbox.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        assertThat(message).isNotNull().doesNotContain("|35=3|");
        return message;
    }

    String expectMessage(String fields) throws InterruptedException {
        String message = receiveMessage();
        FixText.assertHasFields(message, fields);
        return message;
    }

    @Override
    public void onLogon(SessionID id) {
        loggedOn.complete(true);
    }

    @Override
    public void toAdmin(Message message, SessionID id) {
        if (message.isSetField(HeartBtInt.FIELD)) {
            message.setString(Password.FIELD, FixVenue.PASSWORD);
        }
        fromAdmin(message, id);
    }

    @Override
    public void fromAdmin(Message message, SessionID id) {
        if (message.isSetField(RefSeqNum.FIELD)) {
            inbox.add(message.toString().replace('\u0001', '|'));
        }
    }

    @Override
    public void fromApp(Message message, SessionID id) {
        inbox.add(message.toRawString().replace('\u0001', '|'));
    }

    @Override
    public void close() {
        initiator.stop(/* forceDisconnect= */ true);
    }
}
