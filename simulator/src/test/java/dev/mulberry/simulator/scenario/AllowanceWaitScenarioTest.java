package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.workload.SimulatedClient;
import org.junit.jupiter.api.Test;

class AllowanceWaitScenarioTest extends Scenario {
    private static final long PRICE = SimulatedClient.DEFAULT_PRICE;

    /** A waiting order would claim one fill. A new one with this bound takes its site's shares of both postings. */
    @Test
    void orderMatchesAsANewOneAfterItsWaitForAllowance() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withShardCount(3), 1, null));
        setPolicy("policy", "forecast");
        runCommand("a", "accounts.define", "trader-1", "trader", "", "", "", "", "", "Fund");
        // Each shard starts with a ninth of the limit, which is less than the order's value.
        runCommand("a", "firms.limit", "Fund", "90000");
        SimulatedClient dealer = connectDealer("a");
        SimulatedClient trader = connectTrader("a");
        runForMillis(1500);
        dealer.send(id -> Post.offer(id, getInstrument(), PRICE - 1, 300));
        dealer.send(id -> Post.offer(id, getInstrument(), PRICE, 300));
        runForMillis(200);

        TrackedRequest<Order> order =
                trader.send(id -> Order.buy(id, getInstrument(), PRICE, 150).withPriceProtectionBps(6));
        runForMillis(500);

        assertThat(order.getReports())
                .extracting(report -> report.type())
                .containsExactly(ReportType.QUEUED, ReportType.FILL, ReportType.FILL);
    }
}
