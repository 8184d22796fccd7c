package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The simulator has no bandwidth limit. A delayed batch stands for a window of events, because it delays all that follows on its connection. */
class SaturatedLinkScenarioTest extends Scenario {
    @Test
    @ExpectedToFail("a cancel that is sent ahead shares its connection with the recent events")
    void cancelOvertakesEventsThatAreInTransit() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        SimulatedClient trader = connectTrader("b");
        var posting = postOffer(dealer, 300);
        Predicate<Message> batches = Links.oneWay("a c", "b").and(Scenario::isEventBatch);
        simulation.getNetwork().delayMessages(batches, Duration.ofSeconds(10));
        buy(connectTrader("a"), 1);

        simulation.awaitAnswer(dealer.cancel(posting));
        runForMillis(5000);

        assertThat(buyLocally(trader, 10)).isZero();
    }
}
