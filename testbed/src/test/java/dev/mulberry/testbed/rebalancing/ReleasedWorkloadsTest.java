package dev.mulberry.testbed.rebalancing;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.workload.Population;
import dev.mulberry.testbed.workload.Workload;
import dev.mulberry.testbed.workload.WorkloadKind;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the events of the workloads under rules version 3 with those of release 0.4.0. After a change to a workload,
 * {@link #main} prints new digests if that release's engine is first on the class path.
 */
class ReleasedWorkloadsTest {
    private static final PolicySettings POLICY = new PolicySettings(PolicyKind.FORECAST, 0, 70, 1000);

    public static void main(String[] arguments) {
        for (WorkloadKind kind : WorkloadKind.values()) {
            System.out.println(kind.name() + ", " + computeDigest(kind));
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
        assertThat(computeDigest(kind)).isEqualTo(expectedDigest);
    }

    private static String computeDigest(WorkloadKind kind) {
        int ordersPerSecond = kind == WorkloadKind.QUOTES || kind == WorkloadKind.BLOCKS ? 1000 : 5000;
        CentralOutcome central = new CentralOutcome(new Workload(
                kind, ordersPerSecond, Duration.ofSeconds(4), 1, Population.create(MAX_SITE_COUNT, 300, 500)));
        return Long.toHexString(central.requestsByShard.parallelStream()
                .mapToLong(requests -> {
                    ShardReplay replay = new ShardReplay(new ReplayTotals(central), (_, _) -> {});
                    replay.setRulesVersion(3);
                    replay.run(requests, POLICY, Protocol.DEFAULT_PRICE_PROTECTION_BPS, central.durationMillis);
                    return replay.computeDigest();
                })
                .sum());
    }
}
