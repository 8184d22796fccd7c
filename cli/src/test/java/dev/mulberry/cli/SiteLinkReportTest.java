package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SiteLinkReportTest {
    @Test
    void joinIsIncompleteUntilTheSurvivorHasTheOrderedIncarnation() {
        assertThat(parseViewOfSiteC(0).hasJoiningPeer(1)).isTrue();
        assertThat(parseViewOfSiteC(1).hasJoiningPeer(1)).isFalse();
    }

    @Test
    void joiningSiteItselfCanBeRetired() {
        assertThat(parseViewOfSiteC(0).hasJoiningPeer(2)).isFalse();
    }

    /** Returns a status in which incarnation 1 of site c is ordered, and site a knows {@code joinedIncarnation}. */
    private static SiteLinkReport parseViewOfSiteC(int joinedIncarnation) {
        return SiteLinkReport.parseStatus("""
                {"shard_count": 1, "sites": [{}, {}, {"incarnation": 1}],
                 "nodes": [{"sections": {"site_links": [{"local_site": 0, "site": 2, "incarnation": %d}]}}]}
                """.formatted(joinedIncarnation));
    }
}
