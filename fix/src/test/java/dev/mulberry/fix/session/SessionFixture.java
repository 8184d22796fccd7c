package dev.mulberry.fix.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.fix.loop.GroupCommit;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.PagedTasks;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.FixFrameDecoder;
import dev.mulberry.fix.message.FixText;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.fix.store.Store;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** The gateway's side of one session from its bytes on, in virtual time. Every message that it sends is validated. */
final class SessionFixture implements SessionLayer.Listener {
    static final Instant NOW = Instant.parse("2030-01-02T03:04:05Z");
    static final String POSSIBLE_DUPLICATE = "43=Y|122=" + FixText.formatTime(NOW.minusSeconds(1)) + "|";

    private final Queue<String> sentMessages = new ArrayDeque<>();
    private final List<String> deliveredIds = new ArrayList<>();
    private final Store store;
    private final SessionId sessionId;
    private final MessageStore messages;
    private EmbeddedChannel channel;
    private SessionLayer layer;
    private InboundMessage lastDeliveredMessage;
    private Instant time = NOW;
    private boolean connected;
    private boolean outputBlocked;
    private int copyPageCount = Integer.MAX_VALUE;

    SessionFixture(Store store, String account) {
        this.store = store;
        sessionId = new SessionId(account, /* dropCopy= */ false);
        messages = new MessageStore(store, sessionId.toString(), new SessionProperties(store, sessionId.toString()));
    }

    static String formatOrder(String clOrdId) {
        return "11=" + clOrdId + "|55=BOND|54=1|40=2|60=20300102-03:04:05|";
    }

    String formatBody(String type, int sequence, String fields) {
        return "35=" + type + "|34=" + sequence + "|49=" + sessionId.account() + "|52=" + FixText.formatTime(NOW)
                + "|56=MULBERRY|" + fields;
    }

    LogonRequest parseLogon(String body) {
        return new LogonRequest(InboundMessage.parseMessage(FixText.frameBody(body), time), Duration.ZERO);
    }

    /** Starts a new connection. */
    void logOn(int sequence, String fields) throws RequestRefusal {
        String body = formatBody("A", sequence, "98=0|108=30|" + fields);
        LogonRequest logon = parseLogon(body);
        logon.requireValid(NOW);
        assertThat(logon.findSequenceError(messages)).isNull();
        channel = new EmbeddedChannel(new FixFrameDecoder());
        channel.freezeTime();
        channel.writeInbound(Unpooled.copiedBuffer(FixText.frameBody(body), ISO_8859_1));
        channel.inboundMessages().clear();
        MemoryBudget.Share memory = new MemoryBudget(Long.MAX_VALUE).openShare(_ -> disconnect());
        StepQueue outputSteps = new StepQueue(
                channel.eventLoop(), new GroupCommit(store, channel.eventLoop()), memory, _ -> outputBlocked);
        layer = new SessionLayer(sessionId, messages, outputSteps, memory, () -> time, this);
        connected = true;
        layer.acceptLogon(logon);
        onSequencesReset();
    }

    void receiveMessage(String type, int sequence, String fields) {
        receiveBytes(FixText.frameBody(formatBody(type, sequence, fields)));
    }

    void receiveOrderWithAbandonedLookup(int sequence, String clOrdId) {
        InboundMessage order =
                InboundMessage.parseMessage(FixText.frameBody(formatBody("D", sequence, formatOrder(clOrdId))), time);
        order.recordAbandonedLookup();
        PagedTasks.runAllPages(layer.receiveMessage(order));
    }

    void receiveBytes(String wireText) {
        channel.writeInbound(Unpooled.copiedBuffer(wireText, ISO_8859_1));
        for (String text = channel.readInbound(); text != null; text = channel.readInbound()) {
            InboundMessage message = InboundMessage.parseMessage(text, time);
            if (message != null && connected) {
                PagedTasks.runAllPages(layer.receiveMessage(message));
            }
        }
        channel.runPendingTasks();
    }

    /** Has the application send a message that is stored for resends. */
    void sendReport(String clOrdId) {
        layer.sendMessage(OutboundMessage.ofType("9")
                .set(11, clOrdId)
                .set(37, "NONE")
                .set(41, "none")
                .set(39, 8)
                .set(434, 1));
    }

    void runSeconds(int secondCount, boolean inputWaiting) {
        for (int second = 0; second < secondCount; second++) {
            layer.runTimers(inputWaiting);
        }
    }

    /** Ends the copying that follows each later Logon after that many pages, as a disconnection would. */
    void limitCopyPages(int pageCount) {
        copyPageCount = pageCount;
    }

    void endInput() {
        layer.endInput();
    }

    void runSeconds(int secondCount) {
        runSeconds(secondCount, /* inputWaiting= */ false);
    }

    void advanceClock(Duration duration) {
        time = time.plus(duration);
    }

    void setOutputBlocked(boolean blocked) {
        outputBlocked = blocked;
        channel.advanceTimeBy(1, TimeUnit.SECONDS);
        channel.runScheduledPendingTasks();
        channel.runPendingTasks();
    }

    /** Asserts that exactly these messages were sent since the last call, each with at least the given fields. */
    void expectMessages(String... fieldsOfEachMessage) {
        assertThat(sentMessages).hasSize(fieldsOfEachMessage.length);
        for (String fields : fieldsOfEachMessage) {
            FixText.assertHasFields(sentMessages.remove(), fields);
        }
    }

    void discardMessages() {
        sentMessages.clear();
    }

    void expectDisconnectAfter(String... fieldsOfEachMessage) {
        expectMessages(fieldsOfEachMessage);
        assertThat(connected).isFalse();
    }

    /**
     * Asserts that the session continues at {@code nextInboundSequence}, and which orders have reached the application.
     */
    void expectState(int nextInboundSequence, String... clOrdIds) {
        expectMessages();
        assertThat(connected).isTrue();
        assertThat(messages.getNextInboundSequence()).isEqualTo(nextInboundSequence);
        expectDelivered(clOrdIds);
    }

    void expectDelivered(String... clOrdIds) {
        assertThat(deliveredIds).containsExactly(clOrdIds);
    }

    InboundMessage getLastDeliveredMessage() {
        return lastDeliveredMessage;
    }

    MessageStore getMessages() {
        return messages;
    }

    @Override
    public void writeMessage(String text) {
        sentMessages.add(FixText.validateMessage(text));
    }

    @Override
    public void onApplicationMessage(InboundMessage message) {
        deliveredIds.add(message.getText(11));
        lastDeliveredMessage = message;
    }

    @Override
    public void onResendRequested() {}

    @Override
    public void onSequencesReset() {
        PagedTask copies = layer.copyUnacknowledgedMessages();
        int pageCount = 1;
        while (copies.runPage() && pageCount < copyPageCount) {
            pageCount++;
        }
    }

    @Override
    public void onProgress() {}

    @Override
    public void onLogoutRequested() {
        layer.confirmLogout();
    }

    @Override
    public void disconnectAfterAcknowledgements() {
        disconnect();
    }

    @Override
    public void disconnect() {
        connected = false;
    }
}
