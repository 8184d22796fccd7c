package dev.mulberry.testbed.rebalancing;

import java.util.Arrays;

/**
 * The fills of each request, by its index in the workload. Threads that replay different shards write disjoint
 * elements.
 */
final class OrderResults {
    final long[] quantities;
    final int[] fillCounts;
    private final double[] notionals;

    OrderResults(int requestCount) {
        quantities = new long[requestCount];
        fillCounts = new int[requestCount];
        notionals = new double[requestCount];
    }

    void addFill(int orderIndex, long price, long quantity) {
        quantities[orderIndex] += quantity;
        fillCounts[orderIndex]++;
        notionals[orderIndex] += (double) price * quantity;
    }

    boolean isFilled(int orderIndex) {
        return quantities[orderIndex] > 0;
    }

    double getMeanPrice(int orderIndex) {
        return notionals[orderIndex] / quantities[orderIndex];
    }

    double getFillsPerOrder() {
        return Arrays.stream(fillCounts).filter(count -> count > 0).average().orElse(Double.NaN);
    }
}
