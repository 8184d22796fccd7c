package dev.mulberry.simulator.runtime;

import dev.mulberry.engine.event.Event;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.shard.ShardService;

/** Charges a leader's loop for each event, so that a node has a finite capacity in virtual time. */
final class EventCostObserver implements ShardService {
    private final SimulatedNode host;
    private final SimulatedLoop loop;

    EventCostObserver(SimulatedNode host, SimulatedLoop loop) {
        this.host = host;
        this.loop = loop;
    }

    @Override
    public int getSchemaId() {
        return MessageHeaders.NO_SCHEMA;
    }

    @Override
    public boolean listensAsFollower() {
        return false;
    }

    @Override
    public void onEvent(int origin, long index, long runningHash, Event event) {
        if (host.getEventCostNanos() > 0) {
            loop.spendTime(host.getEventCostNanos());
        }
    }

    @Override
    public long poll(long nowNanos) {
        return Loop.NO_DEADLINE;
    }
}
