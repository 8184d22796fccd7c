package dev.mulberry.engine;

import dev.mulberry.engine.command.BustCommandDecoder;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.TrailerWriter;
import dev.mulberry.engine.ledger.Busts;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Writes and runs an operator's bust. The engine remembers no fills, so the leader reads the fill and puts it into the
 * command.
 */
public final class BustCommands {
    private BustCommands() {}

    /** Writes the command that busts {@code fill}, and returns its length. */
    public static int writeCommand(
            CommandWriter commands, Event fill, int fillOrigin, long fillPosition, int operatorId, String reason) {
        Event bust = new Event().reset(EventType.FILL_BUSTED).setTime(fill.getTimestamp(), fill.getTimestamp());
        EventType.FILL_BUSTED.getFields().forEach(field -> bust.set(field, fill.get(field)));
        bust.set(EventField.SITE, fillOrigin)
                .set(EventField.FILL_POSITION, fillPosition)
                .set(EventField.FILL_TIMESTAMP, fill.getTimestamp())
                .set(EventField.SENDER_ID, operatorId);
        new TrailerWriter().addNote(bust, reason);
        UnsafeBuffer encoding = new UnsafeBuffer(new byte[EventCodec.MAX_EVENT_BYTES]);
        return commands.writeBust(encoding, 0, EventCodec.encode(bust, encoding, 0));
    }

    /**
     * Applies the command whose body has {@code length} bytes at {@code offset}. A shard that may not log ignores it,
     * and the operator's client repeats it until it has an effect.
     */
    public static void applyCommand(ShardState state, EventLog log, DirectBuffer buffer, int offset, int length) {
        Event bust = new Event();
        if (state.controls().getRulesVersion() >= Busts.FIRST_RULES_VERSION
                && log.canAppend()
                && EventCodec.decode(buffer, offset + BustCommandDecoder.eventHeaderLength(), offset + length, bust)
                && bust.getType() == EventType.FILL_BUSTED
                && bust.get(EventField.FILL_POSITION) > 0
                && state.busts().findBust(bust.getInt(EventField.SITE), bust.get(EventField.FILL_POSITION)) == null) {
            log.append(bust);
        }
    }
}
