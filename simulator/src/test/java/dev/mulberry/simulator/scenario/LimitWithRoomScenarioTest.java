package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The same requests give the same fills with a limit that has room as with none. The venue has one site, so that no
 * fill depends on when quota arrives. Most orders of the limited firm exceed what their shard holds.
 */
class LimitWithRoomScenarioTest extends Scenario {
    private static final int SHARD_COUNT = 32;
    private static final int REQUEST_COUNT = 24;
    private static final int MAX_QUANTITY = 100;

    /** Exceeds the value of all orders. A shard starts with less than an order of 45 is worth. */
    private static final long LIMIT = 110L * REQUEST_COUNT * MAX_QUANTITY;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 6);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void limitWithRoomChangesNoFill(long seed) {
        List<String> expectedFills = runRequests(seed, /* isLimited= */ false);

        assertThat(runRequests(seed, /* isLimited= */ true))
                .isEqualTo(expectedFills)
                .anyMatch(fills -> !fills.equals("[]"));
    }

    /** Returns the quantity and price of each fill of each order. */
    private List<String> runRequests(long seed, boolean isLimited) {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3).withShardCount(SHARD_COUNT), 1, null));
        runCommand("a", "accounts.define", "trader-1", "trader", "", "", "", "", "", "Fund");
        if (isLimited) {
            runCommand("a", "firms.limit", "Fund", Long.toString(LIMIT));
        }
        SimulatedClient dealer = connectDealer("a");
        List<SimulatedClient> traders = List.of(connectTrader("a"), connectTrader("a"));
        runForMillis(1500);

        SplittableRandom random = new SplittableRandom(seed);
        List<TrackedRequest<Order>> orders = new ArrayList<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            Instrument instrument = simulation.getInstruments().get(index / 8 * 2);
            long price = random.nextInt(99, 102) * Prices.SCALE;
            long quantity = random.nextInt(MAX_QUANTITY / 2, MAX_QUANTITY);
            if (random.nextInt(3) == 0) {
                // No posting is postponed, so an order that waits would see it.
                runForMillis(100);
                simulation.awaitAnswer(dealer.send(id -> Post.offer(id, instrument, price, quantity)));
            } else {
                TimeInForce timeInForce = random.nextBoolean() ? TimeInForce.DAY : TimeInForce.IOC;
                // The first answer fixes the order of arrival, and precedes the allowance.
                orders.add(simulation.awaitAnswer(traders.get(random.nextInt(2))
                        .send(id -> Order.buy(id, instrument, price, quantity).withTimeInForce(timeInForce))));
            }
        }
        runForMillis(500);
        return orders.stream()
                .map(order -> order.getReports().stream()
                        .filter(report -> report.isFill())
                        .map(fill -> fill.quantity() + " at " + Prices.format(fill.price()))
                        .toList()
                        .toString())
                .toList();
    }
}
