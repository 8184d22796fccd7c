package dev.mulberry.simulator.workload;

import dev.mulberry.client.history.HistorySource;
import dev.mulberry.client.session.Query;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.SessionDriver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the library's history readers in simulated time, on the session that {@code driverSupplier} returns. */
public record SimulatedHistorySource(Cluster cluster, Supplier<SessionDriver> driverSupplier, boolean isOperator)
        implements HistorySource {
    @Override
    public <T> CompletableFuture<T> sendQuery(Query<T> query) {
        return driverSupplier.get().sendQuery(query);
    }

    @Override
    public void scheduleTask(Duration delay, Runnable task) {
        cluster.getScheduler().schedule(delay, task);
    }
}
