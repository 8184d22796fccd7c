package dev.mulberry.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.Queries;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClientOptionsTest {
    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT);

    @Test
    void aPostingIsSuspendedOnlyWhileItsHomeIsSilent() {
        Instrument bond = simulation.getInstruments().getFirst();
        SimulatedClient trader = simulation.connectTrader("c");
        simulation.awaitOutcome(simulation
                .connectDealer("a")
                .send(id -> Post.offer(id, bond, SimulatedClient.DEFAULT_PRICE, 900)
                        .withSuspendAfterSilence(Duration.ofSeconds(1))));
        simulation.runFor(Duration.ofMillis(200));
        assertThat(simulation.awaitOutcome(trader.buy(1)).getFilledQuantity()).isEqualTo(1);

        simulation.getNetwork().dropMessages(Links.around("c"));
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(simulation.awaitOutcome(trader.buy(1)).getFilledQuantity()).isZero();

        simulation.getNetwork().healAll();
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(simulation.awaitOutcome(trader.buy(1)).getFilledQuantity()).isEqualTo(1);
    }

    @Test
    void theLeaderHintNamesTheShardsLeader() {
        Map<Integer, Integer> leaders =
                simulation.awaitResult(simulation.connectTrader("b").sendQuery(Queries.readShardLeaders()));

        assertThat(leaders).containsEntry(0, simulation.awaitLeader("b", 0).getId());
    }
}
