package dev.mulberry.simulator.search;

import static dev.mulberry.simulator.workload.SimulatedClient.DEFAULT_PRICE;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;

/**
 * Two accounts that cause the most matching work: all-or-none postings, and resting orders that no combination of them
 * fills.
 */
public final class DeepBookWorkload {
    /** More than one review step passes over. */
    public static final int ORDER_COUNT = 300;

    private static final int POSTING_COUNT = 400;
    private static final int REQUESTS_PER_BURST = 50;

    /** Above every order of {@link RandomWorkload}, so that the postings stay. */
    private static final long BLOCK_QUANTITY = 2_000_000_000_000L;

    private DeepBookWorkload() {}

    public static void sendRequests(Simulation simulation, SimulatedClient dealer, SimulatedClient trader) {
        Instrument instrument = simulation.getInstruments().getFirst();
        long orderQuantity = POSTING_COUNT * BLOCK_QUANTITY * 9 / 10 - 1;
        for (int index = 0; index < POSTING_COUNT + ORDER_COUNT; index++) {
            if (index < POSTING_COUNT) {
                dealer.send(id -> Post.offer(id, instrument, DEFAULT_PRICE, BLOCK_QUANTITY)
                        .withMinQuantity(BLOCK_QUANTITY));
            } else {
                trader.send(id -> Order.buy(id, instrument, 2 * DEFAULT_PRICE, orderQuantity)
                        .withMinQuantity(orderQuantity)
                        .withTimeInForce(TimeInForce.DAY));
            }
            if (index % REQUESTS_PER_BURST == 0) {
                simulation.runFor(Duration.ofMillis(20));
            }
        }
    }
}
