package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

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

    /** Site b fills while the acknowledgements of a's fill are in flight, and no later event acknowledges all of those. */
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

    private HistoryDigest readDigest(String site, long throughTimestamp) {
        return simulation.awaitResult(simulation.getOperator(site).sendQuery(Queries.readDigest(0, throughTimestamp)));
    }
}
