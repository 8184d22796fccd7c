package dev.mulberry.testbed.rebalancing;

import dev.mulberry.engine.state.KeyHash;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.market.CentralBook;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/** A workload's requests by shard, and what one central book fills of them. Read-only once constructed. */
final class CentralOutcome {
    /** The instrument that is hot at the open. */
    static final int HOT_INSTRUMENT = 0;

    final List<List<Request>> requestsByShard = new ArrayList<>();
    final long durationMillis;

    /** Indexed by {@link #getBookIndex}. */
    final long[] filledQuantities;

    /** The sum of quantity times price, with the sign that makes more worse for the trader. */
    final double[] costs;

    long orderCount;
    long hotOrderCount;
    long filledFokCount;

    private final LongHashSet fokOrders = new LongHashSet();
    private final List<Request> requests = new ArrayList<>();
    private int lastFilledIndex = -1;

    CentralOutcome(Workload workload) {
        durationMillis = workload.duration().toMillis();
        filledQuantities = new long[2 * workload.population().instrumentCount()];
        costs = new double[filledQuantities.length];
        IntStream.range(0, Protocol.MAX_SHARD_COUNT).forEach(_ -> requestsByShard.add(new ArrayList<>()));
        CentralBook book = new CentralBook(this::addFill);
        for (Request request : workload) {
            requests.add(request);
            requestsByShard.get(request.instrument() % Protocol.MAX_SHARD_COUNT).add(request);
            if (request.terms().action() == Action.ORDER) {
                orderCount++;
                hotOrderCount += request.instrument() == HOT_INSTRUMENT ? 1 : 0;
            }
            if (request.terms().timeInForce() == TimeInForce.FOK) {
                fokOrders.add(KeyHash.combine(request.account(), request.requestId()));
            }
            book.applyRequest(requests.size() - 1, request);
        }
    }

    static int getBookIndex(int instrumentId, Side orderSide) {
        return 2 * instrumentId + orderSide.value();
    }

    static double computeCost(Side orderSide, long price, long quantity) {
        return (orderSide == Side.BUY ? 1.0 : -1.0) * price * quantity;
    }

    boolean isFokOrder(int accountId, long requestId) {
        return fokOrders.contains(KeyHash.combine(accountId, requestId));
    }

    private void addFill(int orderIndex, long price, long quantity) {
        Request order = requests.get(orderIndex);
        int bookIndex = getBookIndex(order.instrument(), order.terms().side());
        filledQuantities[bookIndex] += quantity;
        costs[bookIndex] += computeCost(order.terms().side(), price, quantity);
        filledFokCount += order.terms().timeInForce() == TimeInForce.FOK && orderIndex != lastFilledIndex ? 1 : 0;
        lastFilledIndex = orderIndex;
    }
}
