package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.AccountRole;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures one gateway in front of three sites of one node each: open loop, from each order's intended send time to its
 * fill. It is not part of the test suite; docs/fix.md has the command.
 */
class FixGatewayBenchmark {
    private static final int SESSION_COUNT = 8;
    private static final int STEP_SECONDS = 3;

    /** The first three steps warm up the gateway. */
    private static final int[] ORDER_RATES = {2_000, 4_000, 6_000, 1_000, 6_000, 12_000, 20_000, 28_000};

    @Test
    void measureLatencyAtEachRate(@TempDir Path directory) throws Exception {
        try (FixVenue venue = new FixVenue(
                directory,
                options -> options.nodesPerSite(1)
                        .replicaCount(1)
                        .shardCount(2)
                        .nodeSetting("cores", "2")
                        .nodeSetting("max_warm_up_seconds", "0"))) {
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
                Map<String, Long> initialCpuNanos = readCpuNanos();
                long[] latenciesNanos = runStep(traders, bond, firstId, rate);
                firstId += latenciesNanos.length;
                Arrays.sort(latenciesNanos);
                Map<String, Long> cpuMicros = readCpuNanos();
                cpuMicros.replaceAll((thread, nanos) ->
                        (nanos - initialCpuNanos.getOrDefault(thread, 0L)) / 1_000 / latenciesNanos.length);
                cpuMicros.values().removeIf(micros -> micros == 0);
                System.out.printf(
                        "%d orders/s: p50 %.2f ms, p99 %.2f ms, CPU us per order %s%n",
                        rate,
                        latenciesNanos[latenciesNanos.length / 2] / 1e6,
                        latenciesNanos[latenciesNanos.length * 99 / 100] / 1e6,
                        cpuMicros);
                if (latenciesNanos[latenciesNanos.length / 2] > TimeUnit.SECONDS.toNanos(1)) {
                    break;
                }
            }
        }
    }

    private static long[] runStep(List<FixClient> traders, String bond, int firstId, int rate) throws Exception {
        long[] latenciesNanos = new long[rate * STEP_SECONDS];
        long intervalNanos = TimeUnit.SECONDS.toNanos(1) / rate;
        long startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> results = new ArrayList<>();
            for (FixClient trader : traders) {
                results.add(executor.submit(() -> {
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
            for (FixClient trader : traders) {
                results.add(executor.submit(() -> {
                    for (int index = traders.indexOf(trader); index < latenciesNanos.length; index += SESSION_COUNT) {
                        while (System.nanoTime() < startNanos + index * intervalNanos) {
                            LockSupport.parkNanos(startNanos + index * intervalNanos - System.nanoTime());
                        }
                        trader.sendRequest("D", "11=" + (firstId + index) + "|54=1|40=2|44=100|38=1|59=3|" + bond);
                    }
                    return null;
                }));
            }
            for (Future<?> result : results) {
                result.get();
            }
        }
        return latenciesNanos;
    }

    private static Map<String, Long> readCpuNanos() {
        Map<String, Long> nanosByThread = new TreeMap<>();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().matches("(fix|mulberry|multiThread).*")) {
                nanosByThread.merge(
                        thread.getName(),
                        ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()),
                        Long::sum);
            }
        }
        return nanosByThread;
    }
}
