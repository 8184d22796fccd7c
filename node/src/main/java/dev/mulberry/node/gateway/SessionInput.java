package dev.mulberry.node.gateway;

import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.node.feed.BatchReader;
import dev.mulberry.node.runtime.FairScheduler;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.Reason;
import java.util.ArrayDeque;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Splits one connection's input into messages, within the loop's work budget. Once an account's input has used its rows
 * for a poll, the rest waits its turn in the {@link FairScheduler} and the socket is not read, so TCP slows the sender.
 * Nothing is reordered, and {@link Session#shedsNextRequest} keeps the wait short. Input also waits while the account
 * is at its limit of unanswered requests: a refused withdrawal would let its target outlive the mass cancel behind it.
 */
final class SessionInput implements ClientConnectionListener, FrameReader.Handler {
    /** What an account may spend between two polls before its input waits: about 500 requests. */
    static final int ROWS_PER_ACCOUNT = 2048;

    /** The same once all accounts together have spent {@link GatewayContext#ROWS_AT_ONCE}: 32 requests. */
    static final int REDUCED_ROWS_PER_ACCOUNT = 128;

    static final int ROWS_PER_MESSAGE = WorkBudget.ROWS_PER_EVENT;

    /** The cost of a read and of the write that answers it. */
    private static final int ROWS_PER_READ = 64;

    private static final int ROWS_PER_JOB = 1024;

    /** Bounds the memory that a connection can take before it has authenticated. */
    private static final int MAX_LOGON_BYTES = 4096;

    private final GatewayContext context;
    private final WorkBudget budget;
    private final HeartbeatResponder heartbeats;
    private final Session session;
    private final ClientConnection connection;
    private final FrameReader frameReader;
    private final FrameReader.Handler handler;

    /** Null unless input waits. */
    private @Nullable ArrayDeque<DirectBuffer> waitingInput;

    private long rowLimit;
    private long unauthenticatedBytes;
    private int frameBufferBytes;
    private boolean connectionClosed;

    SessionInput(
            GatewayContext context,
            HeartbeatResponder heartbeats,
            Session session,
            ClientConnection connection,
            Frame sharedFrame,
            FrameReader.Handler handler) {
        this.context = context;
        this.heartbeats = heartbeats;
        this.session = session;
        this.connection = connection;
        this.handler = handler;
        budget = context.getScheduler().getBudget();
        frameReader = new FrameReader(sharedFrame);
    }

    @Override
    public void onBytesReceived(DirectBuffer buffer, int offset, int length) {
        context.keepLoadedValue(frameReader.getBufferBytes() + (connection.hasUnreadInput() ? 1 : 0));
        session.prefetchState();
        if (session.isClosed()) {
            return;
        }
        context.getWriteScheduler().recordRead();
        int consumedBytes = waitingInput == null ? readAtOnce(buffer, offset, length) : 0;
        if (!session.isAuthenticated()) {
            unauthenticatedBytes += length;
            if (unauthenticatedBytes > MAX_LOGON_BYTES) {
                session.logOut(Reason.MALFORMED_MESSAGE, "Logon must be at most " + MAX_LOGON_BYTES + " bytes");
            }
        } else if (consumedBytes < length && !session.isClosed()) {
            deferInput(BatchReader.copyBytes(buffer, offset + consumedBytes, length - consumedBytes));
        }
    }

    @Override
    public void onClosed() {
        connectionClosed = true;
        if (waitingInput == null) {
            session.close();
        } else {
            // The silence timeout now bounds the wait of the remaining input.
            session.setInputWaiting(false);
        }
    }

    @Override
    public void onFrame(Frame frame) {
        budget.spendRows(ROWS_PER_MESSAGE);
        handler.onFrame(frame);
    }

    @Override
    public boolean isPaused() {
        return budget.getSpentRowCount() >= rowLimit || session.isClosed() || isAtCommandLimit();
    }

    /** Schedules the waiting input and returns true, unless it must go on waiting for room. */
    boolean tryResume() {
        heartbeats.sendKeepaliveIfDue(session);
        if (isAtCommandLimit() && !session.isClosed()) {
            return false;
        }
        context.getScheduler().addJob(session.getAccount().id(), this::readWaitingInput);
        return true;
    }

    /** Only a subscribed session can send requests. */
    private boolean isAtCommandLimit() {
        return session.isSubscribed()
                && context.getCommandPool().getMemoryLimit().checkRoom(session.getUsage(), 1) != null;
    }

    private int readAtOnce(DirectBuffer buffer, int offset, int length) {
        AccountUsage account = session.getUsage();
        if (account.inputPollNumber != context.getPollNumber()) {
            account.inputPollNumber = context.getPollNumber();
            account.inputRowCount = 0;
        }
        long startRowCount = budget.getSpentRowCount();
        int accountRowCount = budget.isExhausted() ? REDUCED_ROWS_PER_ACCOUNT : ROWS_PER_ACCOUNT;
        int consumedBytes = readFrames(buffer, offset, length, accountRowCount - account.inputRowCount);
        account.inputRowCount += budget.getSpentRowCount() - startRowCount + ROWS_PER_READ;
        return consumedBytes;
    }

    private int readFrames(DirectBuffer buffer, int offset, int length, long rowCount) {
        if (session.isAuthenticated()) {
            session.recordInput(context.getNowNanos());
            session.refreshAccount();
        }
        rowLimit = budget.getSpentRowCount() + rowCount;
        try {
            int consumedBytes = frameReader.readUntilPaused(buffer, offset, length, this);
            if (frameReader.getBufferBytes() != frameBufferBytes) {
                session.addInputBytes(frameReader.getBufferBytes() - frameBufferBytes);
                frameBufferBytes = frameReader.getBufferBytes();
            }
            return consumedBytes;
        } catch (MalformedFrameException e) {
            session.logOut(Reason.MALFORMED_MESSAGE, String.valueOf(e.getMessage()));
            return length;
        }
    }

    private void deferInput(DirectBuffer input) {
        if (waitingInput == null) {
            waitingInput = new ArrayDeque<>();
            session.setInputWaiting(true);
            addJob();
        }
        waitingInput.add(input);
        session.addInputBytes(input.capacity());
    }

    private void addJob() {
        if (!tryResume()) {
            context.getCounter("gateway_input_stalls").increment();
            context.addStalledInput(this);
        }
    }

    private void readWaitingInput() {
        ArrayDeque<DirectBuffer> inputs = Objects.requireNonNull(waitingInput);
        budget.spendRows(ROWS_PER_READ);
        rowLimit = budget.getSpentRowCount() + ROWS_PER_JOB;
        while (!inputs.isEmpty() && !isPaused()) {
            DirectBuffer input = inputs.remove();
            int consumedBytes = readFrames(input, 0, input.capacity(), rowLimit - budget.getSpentRowCount());
            session.addInputBytes(-consumedBytes);
            if (consumedBytes < input.capacity()) {
                inputs.addFirst(new UnsafeBuffer(input, consumedBytes, input.capacity() - consumedBytes));
            }
        }
        if (!inputs.isEmpty() && !session.isClosed()) {
            addJob();
            return;
        }
        waitingInput = null;
        session.setInputWaiting(false);
        if (connectionClosed) {
            session.close();
        }
    }
}
