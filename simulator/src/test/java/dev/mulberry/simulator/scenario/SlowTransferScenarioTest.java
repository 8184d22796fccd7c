package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowTransferScenarioTest extends Scenario {
    @Test
    void slowdownProlongsTheCopyOfHistoryFromBusyNodes() {
        startCluster();
        postOffer(connectDealer("a"), 30_000);
        fillOrders(connectTrader("a"), 200);
        simulation.getNodes("a").forEach(node -> node.setBusyShare(1));
        Duration normalDuration = measureHistoryCopy();

        simulation.getNodes("a").forEach(node -> node.slowDownTransfers(Duration.ofSeconds(10)));

        assertThat(measureHistoryCopy()).isGreaterThan(normalDuration.plusMillis(400));
    }

    private Duration measureHistoryCopy() {
        restartOnDisk(getNode("a3"), new MemoryFileSystem());
        simulation.runUntil("a3 fetches history", () -> getCounter("a3", "history_pages_fetched") > 0);
        long startNanos = simulation.getCluster().getScheduler().getNowNanos();
        simulation.awaitReadiness();
        return Duration.ofNanos(simulation.getCluster().getScheduler().getNowNanos() - startNanos);
    }
}
