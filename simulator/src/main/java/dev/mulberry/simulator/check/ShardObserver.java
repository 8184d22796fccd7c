package dev.mulberry.simulator.check;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.shard.ShardService;

/** A {@link ShardService} that only reads its replica. It receives no messages, and by default has no deadline. */
public interface ShardObserver extends ShardService {
    @Override
    default int getSchemaId() {
        return MessageHeaders.NO_SCHEMA;
    }

    @Override
    default long poll(long nowNanos) {
        return Loop.NO_DEADLINE;
    }
}
