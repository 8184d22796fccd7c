package dev.mulberry.cli.testbed;

import dev.mulberry.cli.base.DurationConverter;
import dev.mulberry.testbed.workload.Population;
import dev.mulberry.testbed.workload.Workload;
import dev.mulberry.testbed.workload.WorkloadKind;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that define a generated workload. */
final class WorkloadOptions {
    @Option(
            names = "--workload",
            paramLabel = "NAME",
            description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private WorkloadKind kind = WorkloadKind.OPEN;

    @Option(
            names = "--rate",
            paramLabel = "ORDERS_PER_SECOND",
            description = "Over all sites. Default: ${DEFAULT-VALUE}.")
    private int ordersPerSecond = 150_000;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "Such as 20s or 10m. Default: 60s.")
    private Duration duration = Duration.ofSeconds(60);

    @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description =
                    "Accounts of the workload, each on its own connection; a trace names its own. Default: ${DEFAULT-VALUE}.")
    private int connectionCount = Population.DEFAULT_ACCOUNT_COUNT;

    @Option(
            names = "--dealers",
            paramLabel = "N",
            description = "How many of the accounts are dealers. Default: 400 in 9,400.")
    private @Nullable Integer dealerCount;

    @Option(names = "--instruments", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int instrumentCount = Population.DEFAULT_INSTRUMENT_COUNT;

    @Option(
            names = "--postings",
            paramLabel = "N",
            description = "Live postings at the open, at least. Default: 8 per instrument.")
    private @Nullable Integer openingPostingCount;

    int getConnectionCount() {
        return connectionCount;
    }

    Workload buildWorkload(int siteCount) {
        Population population = Population.create(siteCount, connectionCount, instrumentCount);
        if (dealerCount != null) {
            population = population.withDealerCount(dealerCount);
        }
        return new Workload(
                kind,
                ordersPerSecond,
                duration,
                seed,
                openingPostingCount == null ? population : population.withOpeningPostingCount(openingPostingCount));
    }
}
