package dev.mulberry.fix;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXConnection;
import com.paritytrading.philadelphia.FIXConnectionStatusListener;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXVersion;
import dev.mulberry.fix.message.FixText;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.GatheringByteChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;

/** A FIX client on Philadelphia, which shares no code with QuickFIX/J. Messages are written as {@code 35=8|150=F|}. */
final class FixClient implements FIXConnectionStatusListener, AutoCloseable {
    private final Queue<String> inbox = new ArrayDeque<>();
    private final Queue<String> news = new ArrayDeque<>();
    private final Set<String> receivedBodies = new HashSet<>();
    private final String account;
    private final String headerFields;
    private long logonSequence;
    private boolean logonShowedGap;
    private boolean discardsCopies;
    private Socket socket;
    private FIXConnection connection;

    FixClient(String account, String headerFields) {
        this.account = account;
        this.headerFields = headerFields;
    }

    static String getField(String message, int tag) {
        int start = message.indexOf("|" + tag + "=");
        return start < 0 ? "" : message.substring(message.indexOf('=', start) + 1, message.indexOf('|', start + 1));
    }

    void skipOutboundSequences(int sequenceCount) {
        connection.setOutMsgSeqNum(connection.getOutMsgSeqNum() + sequenceCount);
    }

    /** Sends a Logon that continues the sequence numbers of the previous connection. */
    FixClient logOn(Socket newSocket, String logonFields) throws IOException {
        close();
        socket = newSocket;
        FIXConfig config = FIXConfig.newBuilder()
                .setVersion(FIXVersion.FIX_4_4)
                .setSenderCompID(account)
                .setTargetCompID("MULBERRY")
                .setFieldCapacity(256)
                .setMaxFieldCount(64)
                .setRxBufferCapacity(1 << 16)
                .setInMsgSeqNum(connection == null ? 1 : connection.getInMsgSeqNum())
                .setOutMsgSeqNum(connection == null ? 1 : connection.getOutMsgSeqNum())
                .build();
        connection = new FIXConnection(
                Channels.newChannel(socket.getInputStream()),
                new StreamChannel(socket.getOutputStream()),
                config,
                this::addToInbox,
                this,
                System.currentTimeMillis());
        sendMessage("A", "98=0|108=30|" + logonFields);
        return this;
    }

    void sendMessage(String type, String fields) throws IOException {
        connection.setCurrentTimeMillis(System.currentTimeMillis());
        FIXMessage message = connection.create();
        connection.prepare(message, type);
        for (String field : (headerFields + fields).split("\\|", -1)) {
            int separator = field.indexOf('=');
            message.addField(Integer.parseInt(field.substring(0, separator))).setString(field.substring(separator + 1));
        }
        connection.send(message);
    }

    /** Sends a message that needs a TransactTime. */
    void sendRequest(String type, String fields) throws IOException {
        sendMessage(type, fields + "|60=" + connection.getCurrentTimestamp());
    }

    /** Forgets everything received, and asks for it again. */
    void requestFullResend() throws IOException {
        connection.setInMsgSeqNum(1);
        connection.sendResendRequest(1);
    }

    /**
     * Logs on again and closes the sequence gaps of both sides. Philadelphia discards a ResendRequest that arrives
     * during its own gap, so it closes that gap first and then the gateway's on another connection.
     */
    void resumeSession(Callable<Socket> socketFactory, String logonFields) throws Exception {
        do {
            logOn(socketFactory.call(), logonFields);
            logonSequence = Long.MAX_VALUE;
            while (connection.getInMsgSeqNum() <= logonSequence) {
                receiveBytes();
            }
        } while (logonShowedGap);

        String probe = "790=" + connection.getOutMsgSeqNum() + "|";
        while (inbox.stream().noneMatch(message -> message.contains("|" + probe))) {
            sendMessage("H", probe + "11=none|54=1|55=NONE");
            receiveBytes();
        }
    }

    String receiveMessage() throws IOException {
        while (inbox.isEmpty()) {
            receiveBytes();
        }
        return inbox.remove();
    }

    /** Returns the next message, which must have {@code fields} and pass the stock FIX 4.4 dictionary. */
    String expectMessage(String fields) throws Exception {
        return checkMessage(receiveMessage(), fields);
    }

    /** Discards PossResend copies, other than fills, of what {@code previous} or its predecessors have received. */
    FixClient discardCopiesOf(FixClient previous) {
        receivedBodies.addAll(previous.receivedBodies);
        discardsCopies = true;
        return this;
    }

    /** Like {@link #expectMessage} for News, which is kept apart because any fault can cause it. */
    void expectNews(String fields) throws Exception {
        while (news.isEmpty()) {
            receiveBytes();
        }
        checkMessage(news.remove(), fields);
    }

    private static String checkMessage(String message, String fields) {
        FixText.assertHasFields(message, fields);
        FixText.validateMessage(FixText.frameBody(message.substring(1)));
        return message;
    }

    @Override
    public void close() throws IOException {
        if (socket != null) {
            socket.close();
        }
    }

    @Override
    public void close(FIXConnection source, String reason) {
        throw new AssertionError(reason);
    }

    @Override
    public void sequenceReset(FIXConnection source) {
        throw new AssertionError("the gateway reset its sequence numbers");
    }

    @Override
    public void tooLowMsgSeqNum(FIXConnection source, long received, long expected) {
        throw new AssertionError("MsgSeqNum is " + received + ", expected " + expected);
    }

    @Override
    public void reject(FIXConnection source, FIXMessage message) {
        addToInbox(message);
    }

    @Override
    public void logon(FIXConnection source, FIXMessage message) throws IOException {
        logonSequence = message.getMsgSeqNum();
        logonShowedGap = source.getInMsgSeqNum() <= logonSequence;
        if (logonShowedGap) {
            source.sendResendRequest(source.getInMsgSeqNum());
        }
        addToInbox(message);
    }

    @Override
    public void logout(FIXConnection source, FIXMessage message) {
        addToInbox(message);
    }

    private void receiveBytes() throws IOException {
        connection.setCurrentTimeMillis(System.currentTimeMillis());
        if (connection.receive() < 0) {
            throw new EOFException("the gateway closed the connection");
        }
    }

    private void addToInbox(FIXMessage message) {
        String text = "|" + message;
        String body = text.replaceAll("\\|(34|52|97)=[^|]*", "");
        boolean isCopy = !receivedBodies.add(body) && text.contains("|97=Y|") && !text.contains("|150=F|");
        if (!isCopy || !discardsCopies) {
            (message.getMsgType().contentEquals("B") ? news : inbox).add(text);
        }
    }

    private record StreamChannel(OutputStream output) implements GatheringByteChannel {
        @Override
        public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
            ByteBuffer joined = ByteBuffer.allocate(Arrays.stream(sources, offset, offset + length)
                    .mapToInt(ByteBuffer::remaining)
                    .sum());
            Arrays.stream(sources, offset, offset + length).forEach(joined::put);
            output.write(joined.array());
            return joined.capacity();
        }

        @Override
        public long write(ByteBuffer[] sources) throws IOException {
            return write(sources, 0, sources.length);
        }

        @Override
        public int write(ByteBuffer source) throws IOException {
            return (int) write(new ByteBuffer[] {source});
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void close() throws IOException {
            output.close();
        }
    }
}
