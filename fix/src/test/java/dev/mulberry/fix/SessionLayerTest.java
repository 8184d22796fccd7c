package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;
import quickfix.Responder;
import quickfix.SessionID;
import quickfix.SystemTime;
import quickfix.SystemTimeSource;
import quickfix.field.BeginSeqNo;
import quickfix.field.BeginString;
import quickfix.field.EncryptMethod;
import quickfix.field.EndSeqNo;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;

class SessionLayerTest implements Responder, SystemTimeSource {
    private final List<String> sentMessages = new ArrayList<>();
    private Store store;
    private SessionStore sessionStore;
    private SessionLayer layer;
    private long nowMillis = System.currentTimeMillis();

    @BeforeEach
    void logOn(@TempDir Path directory) throws IOException {
        SystemTime.setTimeSource(this);
        store = new Store(directory);
        sessionStore = new SessionStore(store, "session");
        layer = new SessionLayer(new SessionID("FIX.4.4", "MULBERRY", "client"), Set.of(), sessionStore, this);
        receiveMessage(
                1,
                OutboundMessage.ofType(MsgType.LOGON)
                        .set(EncryptMethod.FIELD, 0)
                        .set(HeartBtInt.FIELD, 30));
    }

    @AfterEach
    void closeSession() {
        layer.unregisterSession();
        store.close();
        SystemTime.setTimeSource(null);
    }

    @Test
    void logsOutAClientThatNeverClosesItsGap() {
        for (int count = 0; count <= SessionLayer.MAX_OUT_OF_SEQUENCE_COUNT; count++) {
            assertThat(layer.isLoggedOn()).isTrue();
            receiveMessage(3 + count, OutboundMessage.ofType(MsgType.HEARTBEAT));
        }

        assertThat(sentMessages.getLast()).contains("MsgSeqNum 2 was not resent");
    }

    @Test
    void refusesAResendThatWouldNotFitInMemory() {
        sessionStore.setNextSenderMsgSeqNum(1_000_000);

        receiveMessage(
                2,
                OutboundMessage.ofType(MsgType.RESEND_REQUEST)
                        .set(BeginSeqNo.FIELD, 1)
                        .set(EndSeqNo.FIELD, 0));

        assertThat(sentMessages.getLast()).contains("a ResendRequest may cover at most");
    }

    @Test
    void probesAndThenDisconnectsASilentClient() {
        runTimersAfterSeconds(31);
        assertThat(InboundMessage.readField(sentMessages.getLast(), MsgType.FIELD))
                .isEqualTo(MsgType.HEARTBEAT);
        runTimersAfterSeconds(15);
        assertThat(InboundMessage.readField(sentMessages.getLast(), MsgType.FIELD))
                .isEqualTo(MsgType.TEST_REQUEST);
        assertThat(layer.isLoggedOn()).isTrue();

        runTimersAfterSeconds(27);

        assertThat(layer.isLoggedOn()).isFalse();
    }

    @Test
    void ignoresAGarbledMessage() {
        assertThat(layer.receiveMessage("8=FIX.4.4|9=5|35=0|10=000|".replace('|', '\u0001')))
                .isEmpty();

        assertThat(layer.isLoggedOn()).isTrue();
        assertThat(sessionStore.getNextTargetMsgSeqNum()).isEqualTo(2);
    }

    @Override
    public long getTime() {
        return nowMillis;
    }

    @Override
    public long getTimeFromNanos() {
        return nowMillis;
    }

    @Override
    public LocalDateTime getNow() {
        return LocalDateTime.ofInstant(Instant.ofEpochMilli(nowMillis), ZoneOffset.UTC);
    }

    @Override
    public boolean send(String message) {
        return sentMessages.add(message);
    }

    @Override
    public void disconnect() {}

    @Override
    public String getRemoteAddress() {
        return "client";
    }

    private void runTimersAfterSeconds(int seconds) {
        nowMillis += 1000L * seconds;
        layer.runTimers();
    }

    private void receiveMessage(int sequence, OutboundMessage body) {
        Message.Header header = body.message().getHeader();
        header.setString(BeginString.FIELD, "FIX.4.4");
        header.setString(SenderCompID.FIELD, "client");
        header.setString(TargetCompID.FIELD, "MULBERRY");
        header.setInt(MsgSeqNum.FIELD, sequence);
        header.setUtcTimeStamp(SendingTime.FIELD, getNow());
        assertThat(layer.receiveMessage(body.message().toString())).isEmpty();
    }
}
