package dev.mulberry.testbed.rebalancing;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.testbed.workload.Population;
import dev.mulberry.testbed.workload.Workload;
import dev.mulberry.testbed.workload.WorkloadKind;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the events of the workloads under rules versions 3 to 6 with those of releases 0.4.0 to 0.7.0. After a
 * change to a workload, {@link #main} prints new digests for the version {@code arguments[0]} if that release's engine
 * is first on the class path.
 */
class ReleasedWorkloadsTest {
    private static final PolicySettings POLICY = new PolicySettings(PolicyKind.FORECAST, 0, 70, 1000);

    public static void main(String[] arguments) {
        for (WorkloadKind kind : WorkloadKind.values()) {
            System.out.println(kind.name() + ", " + computeDigest(kind, Integer.parseInt(arguments[0])));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "OPEN, e00a7962c5525c84",
        "SCARCE, 47fc4b1bf883e5c9",
        "BLOCKS, 8a7f99067a087130",
        "QUOTES, d1c8b02f025b1f03",
        "BURSTY, 864de05f36d31d42"
    })
    void rulesVersion3GivesTheReleasedEvents(WorkloadKind kind, String expectedDigest) {
        assertThat(computeDigest(kind, 3)).isEqualTo(expectedDigest);
    }

    @ParameterizedTest
    @CsvSource({
        "OPEN, 25d6a2c97ad3d9e5",
        "SCARCE, 1b604685c0e5721b",
        "BLOCKS, 26ff5c2b75417f40",
        "QUOTES, e276d5625ba7c01e",
        "BURSTY, 8ab92cc77e0c6586"
    })
    void rulesVersion4GivesTheReleasedEvents(WorkloadKind kind, String expectedDigest) {
        assertThat(computeDigest(kind, 4)).isEqualTo(expectedDigest);
    }

    @ParameterizedTest
    @CsvSource({
        "OPEN, f133d3cd1d483e94",
        "SCARCE, 1528b32d4e5f7bac",
        "BLOCKS, d5820530efa4d9e5",
        "QUOTES, d80e5fa9e418b0bb",
        "BURSTY, c1a6e973cb39d637"
    })
    void rulesVersion5GivesTheReleasedEvents(WorkloadKind kind, String expectedDigest) {
        assertThat(computeDigest(kind, 5)).isEqualTo(expectedDigest);
    }

    @ParameterizedTest
    @CsvSource({
        "OPEN, ff536f990bd774ac",
        "SCARCE, 8120cc3d02dca950",
        "BLOCKS, d79fc2e1ea17345e",
        "QUOTES, 9af7f661262f22f",
        "BURSTY, 4c14820cac3d52c7",
        "LISTS, 5b51a06e623ddb5d"
    })
    void rulesVersion6GivesTheReleasedEvents(WorkloadKind kind, String expectedDigest) {
        assertThat(computeDigest(kind, 6)).isEqualTo(expectedDigest);
    }

    private static String computeDigest(WorkloadKind kind, int rulesVersion) {
        int ordersPerSecond = kind == WorkloadKind.QUOTES || kind == WorkloadKind.BLOCKS ? 1000 : 5000;
        CentralOutcome central = new CentralOutcome(new Workload(
                kind, ordersPerSecond, Duration.ofSeconds(4), 1, Population.create(MAX_SITE_COUNT, 300, 500)));
        return Long.toHexString(central.requestsByShard.parallelStream()
                .mapToLong(requests -> {
                    ShardReplay replay = new ShardReplay(new ReplayTotals(central), (_, _) -> {});
                    replay.setRulesVersion(rulesVersion);
                    replay.setPolicy(POLICY);
                    replay.run(requests, central.durationMillis);
                    return replay.computeDigest();
                })
                .sum());
    }
}
