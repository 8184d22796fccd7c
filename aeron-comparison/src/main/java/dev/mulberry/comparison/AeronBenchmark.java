package dev.mulberry.comparison;

import io.aeron.Aeron;
import io.aeron.driver.MediaDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Starts three members, applies load, and writes {@code report.json} with the keys that {@code mulberry bench} uses.
 * The arguments are the tuning, commands per second, seconds, sessions, output directory and base port.
 */
public final class AeronBenchmark {
    private static final int WARM_UP_SECONDS = 10;

    private AeronBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Tuning tuning = Tuning.valueOf(arguments[0].toUpperCase(Locale.ROOT));
        int commandsPerSecond = Integer.parseInt(arguments[1]);
        int seconds = Integer.parseInt(arguments[2]);
        int sessionCount = Integer.parseInt(arguments[3]);
        Path outputDirectory = Files.createDirectories(Path.of(arguments[4]));
        int basePort = Integer.parseInt(arguments[5]);

        List<Process> members = new ArrayList<>();
        for (int memberId = 0; memberId < Member.HOSTS.size(); memberId++) {
            members.add(Member.startProcess(memberId, tuning, outputDirectory, basePort));
        }
        try (MediaDriver driver = MediaDriver.launchEmbedded(tuning.configureDriver(new MediaDriver.Context()));
                Aeron aeron = Aeron.connect(new Aeron.Context().aeronDirectoryName(driver.aeronDirectoryName()));
                LoadGenerator generator = new LoadGenerator(aeron, sessionCount, basePort)) {
            generator.applyLoad(commandsPerSecond, WARM_UP_SECONDS);
            long startCpuNanos = sumCpuNanos(members);
            Histogram latenciesNanos = generator.applyLoad(commandsPerSecond, seconds);
            Files.writeString(
                    outputDirectory.resolve("report.json"),
                    formatReport(latenciesNanos, sumCpuNanos(members) - startCpuNanos));
        } finally {
            stopMembers(members);
        }
    }

    private static long sumCpuNanos(List<Process> members) {
        return members.stream()
                .mapToLong(
                        member -> member.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private static String formatReport(Histogram latenciesNanos, long cpuNanos) {
        return String.format(
                Locale.ROOT,
                """
                {
                  "request_count" : %d,
                  "unanswered_count" : %d,
                  "fill_p50_ms" : %.3f,
                  "fill_p99_ms" : %.3f,
                  "fill_p999_ms" : %.3f,
                  "cpu_us_per_request" : %.3f
                }
                """,
                latenciesNanos.getTotalCount(),
                latenciesNanos.getCountAtValue(LoadGenerator.UNANSWERED_NANOS),
                latenciesNanos.getValueAtPercentile(50) / 1e6,
                latenciesNanos.getValueAtPercentile(99) / 1e6,
                latenciesNanos.getValueAtPercentile(99.9) / 1e6,
                cpuNanos / 1e3 / latenciesNanos.getTotalCount());
    }

    private static void stopMembers(List<Process> members) throws IOException, InterruptedException {
        for (Process member : members) {
            member.getOutputStream().close();
        }
        for (Process member : members) {
            if (!member.waitFor(15, TimeUnit.SECONDS)) {
                member.destroyForcibly().waitFor();
            }
        }
    }
}
