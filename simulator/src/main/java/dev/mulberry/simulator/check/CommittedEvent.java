package dev.mulberry.simulator.check;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.event.Event;
import dev.mulberry.protocol.LogPosition;

/** An event that its origin site has committed. */
public record CommittedEvent(EventId id, long runningHash, Event event) {
    long getIndex() {
        return LogPosition.getIndex(id.position());
    }

    int getIncarnation() {
        return LogPosition.getIncarnation(id.position());
    }

    @Override
    public String toString() {
        return id + " " + event;
    }
}
