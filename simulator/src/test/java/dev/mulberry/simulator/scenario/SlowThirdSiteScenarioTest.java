package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A trader at b buys blocks that a holds, while only the link between a and c is slow. */
class SlowThirdSiteScenarioTest extends Scenario {
    private static final int ORDER_COUNT = 3;
    private static final long BLOCK_QUANTITY = 100;

    @BeforeEach
    void postBlocks() {
        startCluster();
        setPolicy("policy", "forecast");
        SimulatedClient dealer = connectDealer("a");
        for (int count = 0; count < 10 * ORDER_COUNT; count++) {
            postOffer(dealer, BLOCK_QUANTITY, BLOCK_QUANTITY);
        }
        simulation.getNetwork().delayMessages(Links.between("a", "c"), Duration.ofMillis(700));
        runForMillis(12_000);
    }

    @Test
    void slowLinkToOnePeerDoesNotDelayTransfersToTheOther() {
        SimulatedClient trader = connectTrader("b");
        for (int count = 0; count < ORDER_COUNT; count++) {
            assertThat(awaitFilledQuantity(sendFillOrKill(trader, BLOCK_QUANTITY)))
                    .isEqualTo(BLOCK_QUANTITY);
        }
    }
}
