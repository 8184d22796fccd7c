package dev.mulberry.engine.event;

import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.RequestKeyReader;

/** Names the requests that a status query finds an event under: its own, its target, and the posting of a fill. */
public final class EventRequestKeys implements RequestKeyReader {
    private final Event event = new Event();

    @Override
    public void readKeys(HistoryEvent stored, KeyConsumer consumer) {
        if (EventCodec.decode(stored.getBuffer(), stored.getOffset(), stored.getOffset() + stored.getLength(), event)) {
            consumer.acceptKey(event.getAccountId(), event.getRequestId());
            consumer.acceptKey(event.getAccountId(), event.getTargetRequestId());
            consumer.acceptKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID));
        }
    }
}
