package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A node returns after its peers have archived the events that follow its own, so it archives all its segments at once.
 */
class LongOutageArchiveScenarioTest extends Scenario {
    @Test
    void damagedSegmentIsRepairedBeforeItIsArchived() {
        startCluster(new Simulation(ClusterSettings.SHORT_RETENTION.withNodeCounts(3), 1, null));
        SimulatedClient trader = connectTrader("a");
        postOffer(connectDealer("a"), 300_000);
        MemoryFileSystem disk = getNode("a3").getDisk();
        while (disk.listPaths("history/0-0/0").size() < 5) {
            fillOrders(trader, 1);
        }
        long storedIndex = getLog("a3").getLastIndex();
        runForMillis(100);
        getNode("a3").kill();
        while (Math.min(getStartIndex("a1"), getStartIndex("a2")) < 2 * storedIndex) {
            fillOrders(trader, 1);
            runForMillis(10);
        }

        getNode("a3").start();
        // A start verifies only the newest segments, which here are all of them.
        disk.flipBit(disk.listPaths("history/0-0/0").getFirst(), Byte.SIZE * 100);
        simulation.awaitReadiness();

        assertThat(getStartIndex("a3")).isGreaterThan(storedIndex);
        for (long index = 1; index <= storedIndex; ) {
            CompletableFuture<HistoryPage> page = new CompletableFuture<>();
            getLog("a3").readArchived(HistoryQuery.ofRange(index, storedIndex, 1 << 20), page::complete);
            assertThat(simulation.awaitResult(page).getEventCount())
                    .as("archived events from index %d", index)
                    .isPositive();
            index = page.join().getNextIndex();
        }
    }

    private long getStartIndex(String nodeName) {
        return getLog(nodeName).getStartPosition().index();
    }

    private OriginLog getLog(String nodeName) {
        return getNode(nodeName).getShard(0).getHistory().getLog(0);
    }
}
