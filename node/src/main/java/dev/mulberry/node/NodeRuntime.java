package dev.mulberry.node;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import java.util.List;

/** Whatever runs a {@link Node}: the server or the simulator. */
public interface NodeRuntime {
    /** Returns the context of the loop at {@code address}. Called once for each loop, while the node is constructed. */
    LoopContext getLoopContext(int address);

    /** Returns extra services that only observe the shard, such as the simulator's checkers. */
    default List<ShardService> createShardObservers(Shard shard) {
        return List.of();
    }

    /** Returns the readings of the configured NTP servers, of which there are none by default. */
    default NtpSamples getNtpSamples() {
        return new NtpSamples(0);
    }
}
