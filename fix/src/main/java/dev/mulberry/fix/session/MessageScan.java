package dev.mulberry.fix.session;

import dev.mulberry.fix.loop.PagedTask;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import quickfix.field.MsgType;

/**
 * Visits the stored messages of a range, and then runs an action. A reset of the session ends it without that action.
 */
final class MessageScan implements PagedTask {
    /** Releases up to 0.4.0 stored these too. */
    static final Set<String> SKIPPED_TYPES = Set.of(
            MsgType.LOGON,
            MsgType.LOGOUT,
            MsgType.HEARTBEAT,
            MsgType.TEST_REQUEST,
            MsgType.RESEND_REQUEST,
            MsgType.SEQUENCE_RESET);

    private final MessageStore messages;
    private final long resetCount;
    private final int lastSequence;
    private final Consumer<StoredMessage> visitor;
    private final Runnable endAction;
    private int nextSequence;

    MessageScan(
            MessageStore messages,
            int firstSequence,
            int lastSequence,
            Consumer<StoredMessage> visitor,
            Runnable endAction) {
        this.messages = messages;
        this.resetCount = messages.getResetCount();
        this.nextSequence = firstSequence;
        this.lastSequence = lastSequence;
        this.visitor = visitor;
        this.endAction = endAction;
    }

    @Override
    public boolean runPage() {
        if (messages.getResetCount() != resetCount) {
            return false;
        }
        List<String> page = messages.readMessagePage(nextSequence);
        for (String text : page) {
            StoredMessage message = StoredMessage.parseMessage(text);
            if (message.sequence() >= nextSequence
                    && message.sequence() <= lastSequence
                    && !SKIPPED_TYPES.contains(message.type())) {
                visitor.accept(message);
            }
            nextSequence = Math.max(nextSequence, message.sequence() + 1);
        }
        if (!page.isEmpty() && nextSequence <= lastSequence) {
            return true;
        }
        endAction.run();
        return false;
    }
}
