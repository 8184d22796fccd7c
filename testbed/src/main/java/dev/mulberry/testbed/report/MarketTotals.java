package dev.mulberry.testbed.report;

import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.check.Outcomes;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.market.CentralBook;
import dev.mulberry.testbed.market.Relationships;
import dev.mulberry.testbed.record.RequestTable;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Sums over the timed requests that were sent, and over the same requests in a central book. Sums are doubles because
 * quantities are 64-bit; counts stay exact far beyond any run's size.
 */
final class MarketTotals {
    enum Total {
        REQUESTS,
        /** Includes set-up requests. */
        UNANSWERED_REQUESTS,
        ORDERS,
        HOT_ORDERS,
        ANSWERED_ORDERS,
        FILLED_ORDERS,
        CENTRAL_FILLED_ORDERS,
        FILLS,
        CENTRAL_FILLS,
        LOCALLY_FILLED_ORDERS,
        QUEUED_ORDERS,
        FILLED_FOK_ORDERS,
        CENTRAL_FILLED_FOK_ORDERS,
        FILLED_QUANTITY,
        CENTRAL_FILLED_QUANTITY,
        /** The sum over (instrument, side) of the central quantity in excess of the actual one. */
        FALSELY_REFUSED_QUANTITY,
        /** The quantity that an order filled in both books. */
        COMMON_QUANTITY,
        /** The scaled amount by which that quantity traded worse than in the central book. */
        PRICE_SHORTFALL
    }

    private static final class Sum {
        double value;
    }

    private final RequestTable requests;
    private final Relationships relationships;
    private final Outcomes outcomes;
    private final int hotInstrument;
    private final long[] centralQuantities;
    private final int[] centralFillCounts;
    private final double[] centralNotionals;
    private final List<ShardTotals> shards;

    MarketTotals(
            RequestTable requests,
            Relationships relationships,
            Outcomes outcomes,
            List<IntArrayList> requestsByShard,
            int hotInstrument) {
        this.relationships = relationships;
        this.requests = requests;
        this.outcomes = outcomes;
        this.hotInstrument = hotInstrument;
        centralQuantities = new long[requests.getCount()];
        centralFillCounts = new int[requests.getCount()];
        centralNotionals = new double[requests.getCount()];
        shards = requestsByShard.parallelStream().map(ShardTotals::new).toList();
    }

    double getTotal(Total total) {
        return shards.stream().mapToDouble(shard -> shard.getSum(total).value).sum();
    }

    /** Returns {@code numerator} over a total, or null if that total is zero. */
    @Nullable
    Double divideByTotal(double numerator, Total denominator) {
        double total = getTotal(denominator);
        return total == 0 ? null : numerator / total;
    }

    @Nullable
    Double getRatio(Total numerator, Total denominator) {
        return divideByTotal(getTotal(numerator), denominator);
    }

    /** Returns the fills per filled order over the central book's, or null if either filled nothing. */
    @Nullable
    Double getFillsPerOrderRatio() {
        Double actual = getRatio(Total.FILLS, Total.FILLED_ORDERS);
        Double central = getRatio(Total.CENTRAL_FILLS, Total.CENTRAL_FILLED_ORDERS);
        return actual == null || central == null ? null : actual / central;
    }

    long getLastOrderAnswerNanos() {
        return shards.stream()
                .mapToLong(shard -> shard.lastOrderAnswerNanos)
                .max()
                .orElse(0);
    }

    /** Returns how many requests of {@code action} ended with each reason. */
    Map<Reason, Long> getReasonCounts(Action action) {
        Map<Reason, Long> counts = new EnumMap<>(Reason.class);
        shards.forEach(shard ->
                shard.getReasonCounts(action).forEach((reason, count) -> counts.merge(reason, count, Long::sum)));
        return counts;
    }

    private final class ShardTotals {
        private final Map<Total, Sum> sums = new EnumMap<>(Total.class);
        private final Map<Action, Map<Reason, Long>> reasonCounts = new EnumMap<>(Action.class);
        private final Int2ObjectHashMap<Sum> centralExcessByBookSide = new Int2ObjectHashMap<>();
        private long lastOrderAnswerNanos;

        ShardTotals(IntArrayList requestIndexes) {
            CentralBook book = new CentralBook(relationships, (orderIndex, price, quantity) -> {
                centralQuantities[orderIndex] += quantity;
                centralFillCounts[orderIndex]++;
                centralNotionals[orderIndex] += (double) price * quantity;
            });
            requestIndexes.forEachInt(index -> book.applyRequest(index, requests.getRequest(index)));
            requestIndexes.intStream().filter(requests::isSent).forEach(this::addRequest);
            for (Sum excess : centralExcessByBookSide.values()) {
                getSum(Total.FALSELY_REFUSED_QUANTITY).value += Math.max(0, excess.value);
            }
        }

        Sum getSum(Total total) {
            return sums.computeIfAbsent(total, _ -> new Sum());
        }

        Map<Reason, Long> getReasonCounts(Action action) {
            return reasonCounts.computeIfAbsent(action, _ -> new EnumMap<>(Reason.class));
        }

        private void addRequest(int index) {
            boolean isAnswered = outcomes.getFinalNanos(index) != Outcomes.NEVER;
            countIf(Total.UNANSWERED_REQUESTS, !isAnswered);
            if (outcomes.getReason(index) != Reason.NONE) {
                getReasonCounts(requests.getAction(index)).merge(outcomes.getReason(index), 1L, Long::sum);
            }
            if (requests.getTimeNanos(index) < 0) {
                return;
            }
            getSum(Total.REQUESTS).value++;
            if (requests.getAction(index) == Action.ORDER) {
                countOrder(index, isAnswered);
                compareOrder(index);
            }
        }

        private void countOrder(int index, boolean isAnswered) {
            boolean isFilled = outcomes.getFilledQuantity(index) > 0;
            boolean isFok = requests.getTimeInForce(index) == TimeInForce.FOK;
            getSum(Total.ORDERS).value++;
            countIf(Total.HOT_ORDERS, requests.getInstrument(index) == hotInstrument);
            countIf(Total.ANSWERED_ORDERS, isAnswered);
            countIf(Total.FILLED_ORDERS, isFilled);
            countIf(Total.CENTRAL_FILLED_ORDERS, centralQuantities[index] > 0);
            getSum(Total.FILLS).value += outcomes.getFillCount(index);
            getSum(Total.CENTRAL_FILLS).value += centralFillCounts[index];
            countIf(Total.LOCALLY_FILLED_ORDERS, isFilled && !outcomes.isQueued(index));
            countIf(Total.QUEUED_ORDERS, outcomes.isQueued(index));
            countIf(Total.FILLED_FOK_ORDERS, isFok && isFilled);
            countIf(Total.CENTRAL_FILLED_FOK_ORDERS, isFok && centralQuantities[index] > 0);
            if (isAnswered) {
                lastOrderAnswerNanos = Math.max(lastOrderAnswerNanos, outcomes.getFirstResponseNanos(index));
            }
        }

        private void compareOrder(int index) {
            double quantity = (double) outcomes.getFilledQuantity(index);
            double centralQuantity = (double) centralQuantities[index];
            int sideValue = requests.getSide(index).value();
            getSum(Total.FILLED_QUANTITY).value += quantity;
            getSum(Total.CENTRAL_FILLED_QUANTITY).value += centralQuantity;
            centralExcessByBookSide.computeIfAbsent(2 * requests.getInstrument(index) + sideValue, _ -> new Sum())
                            .value +=
                    centralQuantity - quantity;
            double commonQuantity = Math.min(quantity, centralQuantity);
            if (commonQuantity > 0) {
                double priceDifference =
                        outcomes.getNotional(index) / quantity - centralNotionals[index] / centralQuantity;
                getSum(Total.COMMON_QUANTITY).value += commonQuantity;
                getSum(Total.PRICE_SHORTFALL).value +=
                        commonQuantity * (requests.getSide(index) == Side.BUY ? priceDifference : -priceDifference);
            }
        }

        private void countIf(Total total, boolean condition) {
            if (condition) {
                getSum(total).value++;
            }
        }
    }
}
