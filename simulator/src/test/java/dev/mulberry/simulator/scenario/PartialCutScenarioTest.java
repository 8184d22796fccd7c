package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Node a2 loses its path to a1, the leader of the first shard, but both still reach a3. Each node has one of the
 * dealers.
 */
class PartialCutScenarioTest extends Scenario {
    @BeforeEach
    void startWithALeaderOnEachNode() {
        startCluster(new Simulation(
                new ClusterSettings(List.of(3), 3, 3, false, ClusterSettings.DEFAULT.nodeSettings()), 1, null));
        assertThat(awaitLeader("a").getName()).isEqualTo("a1");
    }

    @ParameterizedTest
    @CsvSource({"a1,a2", "a2,a1"})
    void cancelOfABusySessionIsAnsweredThroughAnotherNode(String source, String destination) {
        List<SimulatedClient> dealers = connectDealers();
        runForMillis(100);
        dropMessages(Links.oneWay(source, destination));

        assertCancelsAreAnswered(dealers);
    }

    @Test
    void cancelOfASessionThatStartsDuringTheCutIsAnsweredThroughAnotherNode() {
        dropMessages(Links.between("a1", "a2"));

        assertCancelsAreAnswered(connectDealers());
    }

    private List<SimulatedClient> connectDealers() {
        return Stream.generate(() -> connectDealer("a")).limit(3).toList();
    }

    private void assertCancelsAreAnswered(List<SimulatedClient> dealers) {
        List<TrackedRequest<Cancel>> cancels =
                dealers.stream().map(dealer -> dealer.cancel(dealer.offer(10))).toList();
        Instrument reachable = simulation.getInstruments().stream()
                .filter(instrument -> instrument.shard() == 2)
                .findFirst()
                .orElseThrow();
        for (int step = 0; step < 60; step++) {
            dealers.forEach(dealer -> dealer.send(id -> Post.offer(id, reachable, SimulatedClient.DEFAULT_PRICE, 1)));
            runForMillis(50);
        }
        assertThat(cancels)
                .allMatch(cancel -> !cancel.getReports().isEmpty() && !cancel.hasReport(ReportType.REJECTED));
    }
}
