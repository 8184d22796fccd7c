package dev.mulberry.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.control.ClusterStatus.SiteRow;
import dev.mulberry.node.shipping.SiteLinkStatus;
import dev.mulberry.node.shipping.SiteLinkStatus.Condition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SiteLinkReportTest {
    private static final int SITE_C = 2;

    @ParameterizedTest
    @EnumSource(names = {"LOCAL_SITE_ROLLED_BACK", "UNREACHABLE", "FUTURE_TIMESTAMP"})
    void oneHealthyLinkMakesASiteHealthy(Condition conditionAtB) {
        assertThat(createReport(createLink(0, Condition.HEALTHY), createLink(1, conditionAtB))
                        .isHealthy(SITE_C))
                .isTrue();
        assertThat(createReport(createLink(0, Condition.UNREACHABLE), createLink(1, conditionAtB))
                        .isHealthy(SITE_C))
                .isFalse();
    }

    @Test
    void retirementIsIncompleteUntilASurvivorReportsACutoff() {
        assertThat(createReport(createLink(0, Condition.RETIRED)).isRetirementIncomplete(SITE_C))
                .isTrue();
        assertThat(createReport(createLink(0, Condition.RETIRED, 7L)).isRetirementIncomplete(SITE_C))
                .isFalse();
    }

    private static SiteLinkReport createReport(SiteLinkStatus... links) {
        return new SiteLinkReport(
                1,
                List.of(
                        new SiteRow("a", 0, false, true, 1),
                        new SiteRow("b", 0, false, false, 1),
                        new SiteRow("c", 0, links[0].condition() == Condition.RETIRED, false, 1)),
                List.of(links));
    }

    private static SiteLinkStatus createLink(int localSite, Condition condition, Long... cutoffIndexes) {
        return new SiteLinkStatus(
                0,
                localSite,
                SITE_C,
                0,
                condition,
                SiteLinkStatus.Route.DIRECT,
                0,
                0,
                0,
                0,
                List.of(cutoffIndexes),
                false,
                false,
                false,
                List.of(),
                List.of());
    }
}
