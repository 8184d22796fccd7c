package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.AccountRole;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures one gateway in front of the default nine-node cluster: open loop, from each order's intended send time to its
 * fill. It is not part of the test suite; docs/fix.md has the command.
 */
class FixGatewayBenchmark {
    private static final int SESSION_COUNT = 8;
    private static final int STEP_SECONDS = 8;

    /** The first step warms up the gateway. */
    private static final int[] ORDER_RATES = {3_000, 100, 1_000, 2_000, 4_000, 6_000};

    @Test
    void measureLatencyAtEachRate(@TempDir Path directory) throws Exception {
        try (FixVenue venue = new FixVenue(directory, UnaryOperator.identity())) {
            String bond = venue.addInstrument();
            try (FixClient dealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER), "")) {
                dealer.sendRequest("D", "11=offer|54=2|40=2|44=100|38=1000000000|" + bond);
                dealer.expectMessage("150=0");
            }
            List<FixClient> traders = new ArrayList<>();
            while (traders.size() < SESSION_COUNT) {
                traders.add(venue.logOn(0, venue.addAccount(AccountRole.TRADER), ""));
            }
            int firstId = 0;
            for (int rate : ORDER_RATES) {
                long[] latenciesNanos = runStep(traders, bond, firstId, rate);
                firstId += latenciesNanos.length;
                Arrays.sort(latenciesNanos);
                System.out.printf(
                        "%d orders/s: p50 %.2f ms, p99 %.2f ms%n",
                        rate,
                        latenciesNanos[latenciesNanos.length / 2] / 1e6,
                        latenciesNanos[latenciesNanos.length * 99 / 100] / 1e6);
            }
        }
    }

    private static long[] runStep(List<FixClient> traders, String bond, int firstId, int rate) throws Exception {
        long[] latenciesNanos = new long[rate * STEP_SECONDS];
        long intervalNanos = TimeUnit.SECONDS.toNanos(1) / rate;
        long startNanos = System.nanoTime();
        try (ExecutorService readers = Executors.newCachedThreadPool()) {
            List<Future<?>> results = new ArrayList<>();
            for (FixClient trader : traders) {
                results.add(readers.submit(() -> {
                    for (int fillCount = 0; fillCount < latenciesNanos.length / SESSION_COUNT; ) {
                        String message = trader.receiveMessage();
                        if (message.contains("|35=8|")) {
                            assertThat(FixClient.getField(message, 150)).isEqualTo("F");
                            int index = Integer.parseInt(FixClient.getField(message, 11)) - firstId;
                            latenciesNanos[index] = System.nanoTime() - startNanos - index * intervalNanos;
                            fillCount++;
                        }
                    }
                    return null;
                }));
            }
            for (int index = 0; index < latenciesNanos.length; index++) {
                while (System.nanoTime() < startNanos + index * intervalNanos) {
                    LockSupport.parkNanos(startNanos + index * intervalNanos - System.nanoTime());
                }
                traders.get(index % SESSION_COUNT)
                        .sendRequest("D", "11=" + (firstId + index) + "|54=1|40=2|44=100|38=1|59=3|" + bond);
            }
            for (Future<?> result : results) {
                result.get();
            }
        }
        return latenciesNanos;
    }
}
