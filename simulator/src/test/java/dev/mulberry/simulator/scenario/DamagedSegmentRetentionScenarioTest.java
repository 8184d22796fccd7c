package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower's first segment is damaged, and expires after those of its peers. */
class DamagedSegmentRetentionScenarioTest extends Scenario {
    private SimulatedNode follower;
    private String segmentPath;
    private long expiredIndex;

    @BeforeEach
    void archiveOnPeers() {
        startCluster(new Simulation(
                ClusterSettings.DEFAULT.withNodeSettings(
                        new NodeSettings(1, 1, 128 << 10, 1024, Duration.ofSeconds(10), false)),
                1,
                null));
        postOffer(connectDealer("a"), 30_000);
        SimulatedClient trader = connectTrader("a");
        fillOrders(trader, 600);
        SimulatedNode leader = awaitLeader("a");
        follower = getNode(leader.getName().equals("a1") ? "a2" : "a1");
        assertThat(getLog(follower).getStartPosition().index()).isZero();
        segmentPath = follower.getDisk().listPaths("history/0-0/0").getFirst();
        expiredIndex = getLog(follower).getLastIndex() / 2;
        listPeers().forEach(peer -> getLog(peer).archive(expiredIndex, Long.MAX_VALUE));
        runForMillis(100);
        assertThat(listPeers()).allMatch(peer -> getLog(peer).getStartPosition().index() > 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void segmentIsRepairedFromAPeersArchiveBeforeItIsArchived(boolean isFileMissing) {
        if (isFileMissing) {
            follower.getDisk().removeFile(segmentPath);
        } else {
            follower.getDisk().flipBit(segmentPath, 8 * 100);
        }

        archiveOnFollower();

        assertThat(countArchivedEvents())
                .isEqualTo(getLog(follower).getStartPosition().index());
    }

    @Test
    void retentionContinuesIfNoPeersArchiveHoldsTheEvents() {
        listPeers().forEach(peer -> peer.getDisk().listPaths("archive/").forEach(peer.getDisk()::removeFile));
        follower.getDisk().flipBit(segmentPath, 8 * 100);

        archiveOnFollower();

        assertThat(getLog(follower).getGaps()).isEmpty();
    }

    /**
     * The second pass stands for the next snapshot. Together they outlast the retention period, as the final checks
     * require.
     */
    private void archiveOnFollower() {
        for (int pass = 0; pass < 2; pass++) {
            getLog(follower).archive(expiredIndex, Long.MAX_VALUE);
            runForMillis(6_000);
        }
        assertThat(getLog(follower).getStartPosition().index()).isPositive();
    }

    private long countArchivedEvents() {
        long eventCount = 0;
        List<HistoryPage> pages = new ArrayList<>();
        do {
            getLog(follower).readArchived(HistoryQuery.ofRange(eventCount + 1, Long.MAX_VALUE, 1 << 20), pages::add);
            runForMillis(100);
            eventCount += pages.getLast().getEventCount();
        } while (pages.removeLast().getEventCount() > 0);
        return eventCount;
    }

    private List<SimulatedNode> listPeers() {
        return simulation.getCluster().getNodes(follower.getSite()).stream()
                .filter(node -> !node.equals(follower))
                .toList();
    }

    private static OriginLog getLog(SimulatedNode node) {
        return node.getShard(0).getHistory().getLog(0);
    }
}
