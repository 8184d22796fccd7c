package dev.mulberry.fix.session;

import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.message.OutboundMessage;
import java.time.InstantSource;
import java.util.function.Consumer;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;

/** The answer to one ResendRequest: the stored messages of a range, and a gap fill for each run of the others. */
final class Resend implements PagedTask {
    private final SessionId sessionId;
    private final InstantSource clock;
    private final Consumer<String> output;
    private final MessageScan scan;

    /** The first number that has been neither resent nor covered by a gap fill. */
    private int nextUnsentSequence;

    Resend(
            SessionId sessionId,
            MessageStore messages,
            InstantSource clock,
            Consumer<String> output,
            int firstSequence,
            int lastSequence) {
        this.sessionId = sessionId;
        this.clock = clock;
        this.output = output;
        this.nextUnsentSequence = firstSequence;
        this.scan = new MessageScan(
                messages, firstSequence, lastSequence, this::resendMessage, () -> fillGapBefore(lastSequence + 1));
    }

    @Override
    public boolean runPage() {
        return scan.runPage();
    }

    private void resendMessage(StoredMessage message) {
        fillGapBefore(message.sequence());
        output.accept(message.formatDuplicate(clock.millis()));
        nextUnsentSequence = message.sequence() + 1;
    }

    private void fillGapBefore(int sequence) {
        if (nextUnsentSequence < sequence) {
            String text = OutboundMessage.ofType(MsgType.SEQUENCE_RESET)
                    .set(NewSeqNo.FIELD, sequence)
                    .set(GapFillFlag.FIELD, "Y")
                    .formatMessage(sessionId.formatHeader(nextUnsentSequence, clock.millis()));
            output.accept(StoredMessage.parseMessage(text).formatDuplicate(clock.millis()));
        }
    }
}
