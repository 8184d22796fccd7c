package dev.mulberry.node.runtime;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.storage.BackgroundExecutor;
import java.util.random.RandomGenerator;

/** A loop context for tests that do their own polling. The components are named to implement the interface. */
public record FixedLoopContext(
        int getAddress,
        TimeSource getTimeSource,
        Transport getTransport,
        BackgroundExecutor getBackgroundExecutor,
        RandomGenerator getRandom,
        double getNodeBusyShare)
        implements LoopContext {
    public FixedLoopContext(
            int address,
            TimeSource timeSource,
            Transport transport,
            BackgroundExecutor executor,
            RandomGenerator random) {
        this(address, timeSource, transport, executor, random, 0);
    }

    @Override
    public BackgroundExecutor getSnapshotExecutor() {
        return getBackgroundExecutor;
    }

    @Override
    public ApplyExecutor getApplyExecutor() {
        throw new UnsupportedOperationException("this context hosts no replica");
    }

    @Override
    public void wake() {}
}
