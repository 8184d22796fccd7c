package dev.mulberry.testbed.rebalancing;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.testbed.workload.Population;
import dev.mulberry.testbed.workload.Workload;
import dev.mulberry.testbed.workload.WorkloadKind;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A thirtieth of the market open. The runs are deterministic, so the bounds are on policy quality, not on timing. */
class RebalancingTest {
    @ParameterizedTest
    @EnumSource(names = {"OPEN", "SCARCE", "BURSTY"})
    void defaultPolicyTradesLikeOneBookAndKeepsMostQuotaReclaimable(WorkloadKind kind) {
        ReplayTotals totals = ReplayTotals.replayWorkload(createOutcome(kind), PolicySettings.DEFAULT);

        assertThat(totals.getLocalFillRatio()).isGreaterThan(0.95);
        assertThat(totals.getFalseRefusalRatio()).isLessThan(0.01);
        assertThat(totals.getTransfersPer1000Orders()).isLessThan(40);
        assertThat(totals.getReclaimableRatio()).isGreaterThan(0.6);
    }

    @Test
    void blocksFillLocallyAboutAsOftenAsWithoutAReserve() {
        CentralOutcome blocks = new CentralOutcome(new Workload(
                WorkloadKind.BLOCKS, 1000, Duration.ofSeconds(15), 1, Population.create(MAX_SITE_COUNT, 300, 6000)));

        ReplayTotals totals = ReplayTotals.replayWorkload(blocks, PolicySettings.DEFAULT);
        ReplayTotals equalShares = ReplayTotals.replayWorkload(blocks, new PolicySettings(PolicyKind.NAIVE, 0, 0, 1));

        assertThat(totals.getLocalFillRatio()).isGreaterThan(0.95 * equalShares.getLocalFillRatio());
        assertThat(totals.getReclaimableRatio()).isGreaterThan(0.1);
    }

    @Test
    void naivePolicyCausesATransferStormWhenQuotaIsScarce() {
        ReplayTotals totals = ReplayTotals.replayWorkload(
                createOutcome(WorkloadKind.SCARCE), new PolicySettings(PolicyKind.NAIVE, 0, 0, 1));

        assertThat(totals.getLocalFillRatio()).isLessThan(0.95);
        assertThat(totals.getTransfersPer1000Orders()).isGreaterThan(40);
    }

    private static CentralOutcome createOutcome(WorkloadKind kind) {
        return new CentralOutcome(
                new Workload(kind, 5000, Duration.ofSeconds(7), 1, Population.create(MAX_SITE_COUNT, 300, 2000)));
    }
}
