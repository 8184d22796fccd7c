package dev.mulberry.fix.session;

import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.message.InboundMessage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quickfix.field.MsgType;

/** The messages that arrived ahead of a gap in the client's sequence numbers, and the resend that is awaited. */
final class InboundGap {
    static final int MAX_MESSAGE_COUNT = 20_000;

    /** Stands for a message that was acted on when it arrived. Only its sequence number remains to be consumed. */
    static final QueuedMessage PROCESSED = new QueuedMessage(
            "", Instant.EPOCH, /* lookupAbandoned= */ false, /* cancel= */ false, /* replace= */ false);

    private static final int ENTRY_OVERHEAD_BYTES = 96;

    /** A message as text, which takes far less memory than its parsed form. */
    record QueuedMessage(String text, Instant arrivalTime, boolean lookupAbandoned, boolean cancel, boolean replace) {
        static QueuedMessage of(InboundMessage message) {
            return new QueuedMessage(
                    message.getRawText(),
                    message.getArrivalTime(),
                    message.isLookupAbandoned(),
                    message.isCancel(),
                    message.getType().equals(MsgType.ORDER_CANCEL_REPLACE_REQUEST));
        }

        InboundMessage parseMessage() {
            InboundMessage message = Objects.requireNonNull(InboundMessage.parseMessage(text, arrivalTime));
            if (lookupAbandoned) {
                message.recordAbandonedLookup();
            }
            return message;
        }
    }

    private final NavigableMap<Integer, QueuedMessage> messagesBySequence = new TreeMap<>();
    private final MemoryBudget.Share memory;
    private int lastRequestedSequence;
    private int stalledSequence;
    private int stalledSeconds;
    private int logonSequence;
    private Instant logonSendingTime = Instant.MAX;

    /** The highest MsgSeqNum that has arrived ahead of a gap since the Logon. */
    private int highestSequence;

    InboundGap(MemoryBudget.Share memory) {
        this.memory = memory;
    }

    void recordLogon(InboundMessage logon) {
        logonSequence = logon.getSequence();
        logonSendingTime = Objects.requireNonNullElse(logon.getSendingTime(), Instant.MAX);
        highestSequence = 0;
    }

    boolean followsLogon(InboundMessage message) {
        return message.getSequence() > logonSequence;
    }

    /** Returns whether {@code message} fills a gap that opened after the Logon, and was first sent after the Logon. */
    boolean isResendWithinConnection(InboundMessage message) {
        Instant originalTime = message.getOriginalSendingTime();
        return followsLogon(message)
                && message.getSequence() < highestSequence
                && originalTime != null
                && !originalTime.isBefore(logonSendingTime);
    }

    int getMessageCount() {
        return messagesBySequence.size();
    }

    void addMessage(int sequence, QueuedMessage message) {
        highestSequence = Math.max(highestSequence, sequence);
        if (messagesBySequence.putIfAbsent(sequence, message) == null) {
            memory.chargeBytes(ENTRY_OVERHEAD_BYTES + message.text().length());
        }
    }

    /** Returns whether {@code receivedSequence} needs a ResendRequest, which it does unless one is outstanding. */
    boolean beginResendRequest(int expectedSequence, int receivedSequence) {
        if (expectedSequence <= lastRequestedSequence) {
            return false;
        }
        lastRequestedSequence = receivedSequence - 1;
        return true;
    }

    /**
     * Removes and returns the first message and its MsgSeqNum, unless that exceeds {@code expectedSequence}. It is
     * lower if a SequenceReset has skipped the message.
     */
    Map.@Nullable Entry<Integer, QueuedMessage> takeMessage(int expectedSequence) {
        if (messagesBySequence.isEmpty() || messagesBySequence.firstKey() > expectedSequence) {
            return null;
        }
        Map.Entry<Integer, QueuedMessage> first = messagesBySequence.pollFirstEntry();
        memory.releaseBytes(ENTRY_OVERHEAD_BYTES + first.getValue().text().length());
        return first;
    }

    /**
     * Returns the queued cancels in sequence, with the replaces that their OrigClOrdID can name. Each becomes
     * {@link #PROCESSED}, so the gap stays open.
     */
    List<QueuedMessage> takeCancels() {
        List<QueuedMessage> cancels = new ArrayList<>();
        for (Map.Entry<Integer, QueuedMessage> entry :
                messagesBySequence.descendingMap().entrySet()) {
            if (entry.getValue().cancel() || (entry.getValue().replace() && !cancels.isEmpty())) {
                memory.releaseBytes(entry.getValue().text().length());
                cancels.add(entry.setValue(PROCESSED));
            }
        }
        return cancels.reversed();
    }

    /** Counts one second, and returns for how many the gap has stayed at {@code expectedSequence}. */
    int countStalledSecond(int expectedSequence) {
        stalledSeconds =
                messagesBySequence.isEmpty() ? 0 : expectedSequence == stalledSequence ? stalledSeconds + 1 : 1;
        stalledSequence = expectedSequence;
        return stalledSeconds;
    }

    void clear() {
        while (!messagesBySequence.isEmpty()) {
            var _ = takeMessage(Integer.MAX_VALUE);
        }
        lastRequestedSequence = 0;
    }
}
