package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.AccountRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures gateway processes in front of three sites of one node each: open loop, from each order's intended send time
 * to its fill. It needs Linux and is not part of the test suite; docs/operating/fix-gateway.md has the command.
 */
class FixGatewayBenchmark {
    private static final int SESSION_COUNT = 8;
    private static final int GATEWAY_COUNT = Integer.getInteger("gateways", 1);
    private static final int STEP_SECONDS = Integer.getInteger("seconds", 8);
    private static final String ORDER_RATES = System.getProperty("rates", "1000,20000,20000,20000");
    private static final int[] WARM_UP_RATES = {2_000, 6_000, 12_000, 20_000, 20_000};
    private static final int WARM_UP_STEP_SECONDS = 4;
    private static final long MICROS_PER_CLOCK_TICK = 10_000;

    /** The name of a thread without its number, and its user and system time. */
    private static final Pattern THREAD_STATUS =
            Pattern.compile("\\d+ \\((\\w+(?:-[a-z]+)?).*\\)(?: \\S+){11} (\\d+) (\\d+) ");

    private final List<BenchmarkSession> traders = new ArrayList<>();
    private final List<Launcher.Gateway> gateways = new ArrayList<>();
    private int sentCount;

    @Test
    void measureLatencyAtEachRate(@TempDir Path directory) throws Exception {
        List<String> results = new ArrayList<>();
        try (FixVenue venue = new FixVenue(
                        directory,
                        options -> options.nodesPerSite(1)
                                .replicaCount(1)
                                .shardCount(2)
                                .nodeSetting("cores", "2")
                                .nodeSetting("max_warm_up_seconds", "0"));
                Launcher launcher = new Launcher(venue.getCluster(), directory)) {
            String bond = venue.addInstrument();
            try (FixClient dealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER), "")) {
                dealer.sendRequest("D", "11=offer|54=2|40=2|44=100|38=1000000000|" + bond);
                dealer.expectMessage("150=0");
            }
            while (gateways.size() < GATEWAY_COUNT) {
                gateways.add(launcher.startGateway("a", "measured-" + gateways.size()));
            }
            while (traders.size() < SESSION_COUNT) {
                int port = gateways.get(traders.size() % GATEWAY_COUNT).port();
                traders.add(new BenchmarkSession(venue.openSocketToPort(port), venue.addAccount(AccountRole.TRADER)));
            }
            for (int rate : WARM_UP_RATES) {
                System.out.println("Warm-up at " + measureStep(bond, rate, WARM_UP_STEP_SECONDS));
            }
            for (String rate : ORDER_RATES.split(",", -1)) {
                results.add(measureStep(bond, Integer.parseInt(rate), STEP_SECONDS));
            }
        } finally {
            results.forEach(System.out::println);
        }
    }

    private String measureStep(String bond, int rate, int seconds) throws Exception {
        Map<String, Long> initialCpuMicros = readCpuMicros();
        long[] latenciesNanos = runStep(bond, rate, rate * seconds / SESSION_COUNT * SESSION_COUNT);
        int count = latenciesNanos.length;
        Map<String, Long> cpuMicros = readCpuMicros();
        cpuMicros.replaceAll((thread, micros) -> (micros - initialCpuMicros.getOrDefault(thread, 0L)) / count);
        cpuMicros.values().removeIf(micros -> micros <= 0);
        Arrays.sort(latenciesNanos);
        return String.format(
                Locale.ROOT,
                "%d orders/s: p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms; gateway CPU us per order %s",
                rate,
                latenciesNanos[count / 2] / 1e6,
                latenciesNanos[(int) (count * 0.99)] / 1e6,
                latenciesNanos[(int) (count * 0.999)] / 1e6,
                cpuMicros);
    }

    private long[] runStep(String bond, int rate, int orderCount) throws Exception {
        long[] latenciesNanos = new long[orderCount];
        int firstId = sentCount;
        sentCount += orderCount;
        long intervalNanos = TimeUnit.SECONDS.toNanos(1) / rate;
        // Leaves time for the threads to start.
        long startNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(50);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<?>> results = new ArrayList<>();
            for (BenchmarkSession trader : traders) {
                results.add(executor.submit(() -> {
                    for (int fillCount = 0; fillCount < orderCount / SESSION_COUNT; fillCount++) {
                        int index = trader.receiveFill() - firstId;
                        latenciesNanos[index] = System.nanoTime() - startNanos - index * intervalNanos;
                    }
                    return null;
                }));
                results.add(executor.submit(() -> {
                    for (int index = traders.indexOf(trader); index < orderCount; index += SESSION_COUNT) {
                        while (System.nanoTime() < startNanos + index * intervalNanos) {
                            LockSupport.parkNanos(startNanos + index * intervalNanos - System.nanoTime());
                        }
                        trader.sendOrder(firstId + index, bond);
                    }
                    return null;
                }));
            }
            for (Future<?> result : results) {
                result.get();
            }
        }
        assertThat(Arrays.stream(latenciesNanos).filter(nanos -> nanos == 0).count())
                .as("unfilled orders")
                .isZero();
        return latenciesNanos;
    }

    private Map<String, Long> readCpuMicros() throws IOException {
        Map<String, Long> microsByThread = new TreeMap<>();
        for (Launcher.Gateway gateway : gateways) {
            try (Stream<Path> threads =
                    Files.list(Path.of("/proc/" + gateway.process().pid() + "/task"))) {
                threads.map(FixGatewayBenchmark::readThreadStatus)
                        .map(THREAD_STATUS::matcher)
                        .filter(Matcher::lookingAt)
                        .forEach(status -> microsByThread.merge(
                                status.group(1),
                                MICROS_PER_CLOCK_TICK
                                        * (Long.parseLong(status.group(2)) + Long.parseLong(status.group(3))),
                                Long::sum));
            }
        }
        return microsByThread;
    }

    /** Returns the empty string for a thread that has ended. */
    private static String readThreadStatus(Path threadDirectory) {
        try {
            return Files.readString(threadDirectory.resolve("stat"));
        } catch (IOException e) {
            return "";
        }
    }
}
