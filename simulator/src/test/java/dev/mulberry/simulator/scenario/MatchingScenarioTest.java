package dev.mulberry.simulator.scenario;

import static dev.mulberry.simulator.workload.SimulatedClient.DEFAULT_PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.search.DeepBookWorkload;
import dev.mulberry.simulator.workload.SimulatedClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MatchingScenarioTest extends Scenario {
    @ParameterizedTest
    @CsvSource({"99,200,NONE", "100,90,NONE", "10001,0,INVALID_ARGUMENT"})
    void ordersOwnBoundDecidesWhetherItWaitsForTheReserve(int bps, long expectedAtBestPrice, Reason expectedReason) {
        startCluster();
        setPolicy("park_percent", "70");
        long worsePrice = DEFAULT_PRICE + DEFAULT_PRICE / 100;
        SimulatedClient dealer = connectDealer("a");
        postOffer(dealer, 900);
        runForMillis(3000);
        simulation.awaitOutcome(dealer.send(id -> Post.offer(id, getInstrument(), worsePrice, 9000)));

        TrackedRequest<Order> order = simulation.awaitOutcome(connectTrader("a")
                .send(id -> Order.buy(id, getInstrument(), worsePrice, 200).withPriceProtectionBps(bps)));

        assertThat(order.getReason()).isEqualTo(expectedReason);
        assertThat(order.getReports().stream()
                        .filter(report -> report.isFill() && report.price() == DEFAULT_PRICE)
                        .mapToLong(Report::quantity)
                        .sum())
                .isEqualTo(expectedAtBestPrice);
    }

    @Test
    void otherAccountsFillWhileOneSearchesADeepBookInVain() {
        startCluster();
        SimulatedClient trader = connectTrader("a");
        DeepBookWorkload.sendRequests(simulation, connectDealer("a"), connectTrader("a"));
        runForMillis(500);

        postOffer(connectDealer("b"), 30);

        assertThat(buy(trader, 30)).isEqualTo(30);
        assertThat(getEngine("a").getQueries().getWaitingOrderCount()).isEqualTo(DeepBookWorkload.ORDER_COUNT);
    }
}
