package dev.mulberry.simulator.scenario;

import static dev.mulberry.simulator.workload.SimulatedClient.DEFAULT_PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * While a site is retired, a release from the reserve takes effect at once. 900 are offered at the best price, half of
 * them at site b.
 */
class ProtectionAfterRetirementScenarioTest extends Scenario {
    private static final long WORSE_PRICE = DEFAULT_PRICE + DEFAULT_PRICE / 50;

    @ParameterizedTest
    @CsvSource({
        "IOC, 700, 250, 700",
        "FOK, 700, 250, 700",
        "DAY, 700, 250, 700",
        "IOC, 1500, 250, 900",
        "FOK, 1500, 250, 900",
        "IOC, 700, 0, 450",
        "FOK, 400, 0, 400"
    })
    void orderTakesTheBestPriceWithinReachInFewReleases(
            TimeInForce timeInForce, long quantity, long quotaWaitMillis, long expectedQuantityAtBestPrice) {
        startCluster();
        setPolicy("policy", "forecast");
        setPolicy("park_percent", "70");
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        runForMillis(3000);
        SimulatedClient dealer = connectDealer("a");
        SimulatedClient trader = connectTrader("a");
        dealer.offer(900);
        dealer.send(id -> Post.offer(id, getInstrument(), WORSE_PRICE, 1_000_000));
        runForMillis(6000);

        TrackedRequest<Order> order = trader.send(id -> Order.buy(id, getInstrument(), WORSE_PRICE, quantity)
                .withTimeInForce(timeInForce)
                .withQuotaWait(Duration.ofMillis(quotaWaitMillis)));
        runForMillis(1000);

        assertThat(awaitFilledQuantity(order)).isEqualTo(quantity);
        long quantityAtWorsePrice = getEngine("a")
                .getQueries()
                .getPostingQuotas(getInstrument().id(), 0, 2)
                .getLast()
                .filled();
        assertThat(quantity - quantityAtWorsePrice).isEqualTo(expectedQuantityAtBestPrice);
        assertThat(listEvents("a", EventType.RELEASE).size()).isLessThan(10);
    }
}
