package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.session.Queries;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StableHistoryScenarioTest extends Scenario {
    private static final int SITE_C = NodeId.parseSiteName("c");

    @BeforeEach
    void startWithAnOffer() {
        startCluster();
        postOffer(connectDealer("a"), 900);
    }

    @Test
    void survivorsReproduceTheLastDigestOfALostSite() {
        SimulatedClient trader = connectTrader("a");
        dropMessages(message -> isEventBatch(message) && NodeId.getSite(message.getSourceNodeId()) == SITE_C);
        for (int count = 0; count < 2; count++) {
            buy(trader, 1);
            runForMillis(200);
        }
        HistoryDigest expected = readDigest("c", 0);

        destroySite("c");
        runCommand("a", "site.retire", "c");
        runForMillis(3_000);

        assertThat(readDigest("a", expected.throughTimestamp()).digest()).isEqualTo(expected.digest());
    }

    /**
     * Site b fills while the acknowledgements of a's fill are in flight, and no later event acknowledges all of those.
     */
    @Test
    void lastFillOfAnIdleVenueBecomesStableAndStaysSoWithoutTheOtherSites() {
        SimulatedClient secondTrader = connectTrader("b");
        buy(connectTrader("a"), 1);
        runForMillis(50);
        buy(secondTrader, 1);
        runForMillis(500);
        long fillTimestamp = listEvents("b", EventType.FILL).getLast().event().getTimestamp();
        assertThat(List.of("a", "b", "c")).allMatch(site -> readDigest(site, 0).throughTimestamp() >= fillTimestamp);
        long frontier = readDigest("c", 0).throughTimestamp();

        dropMessages(message -> (NodeId.getSite(message.getSourceNodeId()) == SITE_C)
                != (NodeId.getSite(message.getDestinationNodeId()) == SITE_C));
        awaitLeader("c").kill();

        assertThat(readDigest("c", 0).throughTimestamp()).isEqualTo(frontier);
    }

    @Test
    void queryBeyondTheFrontierOfAnIdleShardAdvancesIt() {
        runForMillis(2_000);
        long timestamp = readDigest("a", 0).throughTimestamp() + 100_000_000;
        runForMillis(200);

        assertThatThrownBy(() -> readDigest("b", timestamp)).hasMessageContaining("NOT_CAUGHT_UP");
        runForMillis(300);

        assertThat(readDigest("b", timestamp).digest())
                .isEqualTo(readDigest("c", timestamp).digest());
        assertThat(listEvents("b", EventType.FRONTIER_MARKER)).hasSize(1);
    }

    @Test
    void queryAdvancesNoFrontierPastASilentSiteOrIntoTheFuture() {
        runForMillis(2_000);
        long timestamp = readDigest("a", 0).throughTimestamp() + 100_000_000;
        assertThatThrownBy(() -> readDigest("b", Long.MAX_VALUE)).hasMessageContaining("NOT_CAUGHT_UP");
        destroySite("c");

        for (int attempt = 0; attempt < 3; attempt++) {
            runForMillis(600);
            assertThatThrownBy(() -> readDigest("a", timestamp)).hasMessageContaining("NOT_CAUGHT_UP");
        }

        assertThat(listEvents("b", EventType.FRONTIER_MARKER)).isEmpty();
        runCommand("a", "site.retire", "c");
        runForMillis(3_000);
        assertThat(readDigest("a", timestamp).throughTimestamp()).isEqualTo(timestamp);
    }

    private HistoryDigest readDigest(String site, long throughTimestamp) {
        return simulation.awaitResult(simulation.getOperator(site).sendQuery(Queries.readDigest(0, throughTimestamp)));
    }
}
