package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.shipping.SiteLinkStatus.Condition;
import dev.mulberry.storage.history.HistoryEvent;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteLossTest {
    private static final SiteState RETIRED = new SiteState(0, true);

    private final ThreeSites sites = new ThreeSites(1, 16);

    @BeforeEach
    void tradeAtAllSites() {
        sites.postOffer(A, 900_000);
        sites.runLoad(2_000, 1);
        sites.waitUntilConverged();
    }

    @Test
    void scenario22SurvivorsCloseTheLogAtTheLargerIndexAndRejectItsReturn() {
        sites.network.cutLink(B, C);
        sites.measureConfirmation(C);
        sites.network.isolateSite(C);
        sites.runLoad(100, 1);
        long expectedCutoff = sites.getEngine(A).getLastIndex(C);
        assertThat(sites.getEngine(B).getLastIndex(C)).isLessThan(expectedCutoff);

        sites.orderSiteState(C, RETIRED);
        sites.advanceMillis(1_000);
        sites.network.healLinks();
        sites.advanceMillis(1_000);

        assertThat(List.of(A, B)).allSatisfy(site -> {
            assertThat(sites.getShard(site).getStatus(C).cutoffIndexes()).containsExactly(expectedCutoff);
            assertThat(sites.getEngine(site).getLastIndex(C)).isEqualTo(expectedCutoff);
        });
        assertThat(sites.getShard(C).getStatus(A).condition()).isEqualTo(Condition.LOCAL_SITE_RETIRED);
        sites.network.isolateSite(C);
        sites.getShard(C).failOver();
        assertThat(tryFill(C)).isFalse();
    }

    @Test
    void scenario24PowerCycledSiteResumesOnceTheLostSiteIsRetired() {
        sites.network.isolateSite(B);
        sites.restartSite(A, sites.getShard(A).copyCommandLog());
        sites.advanceMillis(5_000);
        assertThat(tryFill(A)).isFalse();

        sites.orderSiteState(B, RETIRED);
        sites.waitUntil(() -> !sites.getShard(A).getStatus(B).cutoffIndexes().isEmpty());

        assertThat(tryFill(A)).isTrue();
    }

    @Test
    void shardActsOnARetireOrderOnlyAfterTheOtherSurvivorHasAnswered() {
        sites.network.isolateSite(C);
        sites.getShard(A).failOver();
        sites.orderSiteState(B, RETIRED);
        sites.advanceMillis(3_000);
        assertThat(sites.getEngine(A).getShipping().isRetired(B, 0)).isFalse();

        sites.network.healLinks();
        sites.waitUntil(() -> !sites.getShard(A).getStatus(B).cutoffIndexes().isEmpty());
    }

    @Test
    void restartedSiteFillsOnlyAfterBothOtherSitesHaveAnswered() {
        sites.restartSite(A, sites.getShard(A).copyCommandLog());
        assertThat(tryFill(A)).isFalse();
        sites.advanceMillis(100);
        assertThat(tryFill(A)).isTrue();
    }

    @Test
    void failoverInAPartitionedSiteNeedsNoOtherSite() {
        sites.network.isolateSite(C);
        sites.getShard(C).failOver();
        assertThat(tryFill(C)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scenario25SiteOnOldOrEmptyDisksLogsNothing(boolean isEmpty) {
        List<byte[]> restoredLog = isEmpty ? List.of() : sites.getShard(C).copyCommandLog();
        sites.network.cutLink(B, C);
        sites.measureConfirmation(C);
        sites.restartSite(C, restoredLog);
        sites.network.healLinks();
        long restoredIndex = sites.getEngine(C).getLastIndex(C);

        sites.runLoad(3_000, 1);

        assertThat(sites.getEngine(C).getLastIndex(C)).isEqualTo(restoredIndex);
        assertThat(sites.getShard(C).getStatus(A).condition()).isEqualTo(Condition.LOCAL_SITE_ROLLED_BACK);
        assertThat(sites.getEngine(A).getShipping().isReachable(C)).isFalse();
    }

    @Test
    void scenario26ReplacementWithASlowClockStampsAboveTheStableHistory() {
        replaceSite(C, 1);
        sites.getShard(C).setClockOffset(Duration.ofMillis(-450));
        long cutoffIndex = sites.getEngine(A).getCutoffIndex(C, 0);
        sites.waitUntil(() -> sites.getEngine(C).getLastIndex(C) > cutoffIndex);

        HistoryEvent firstEvent = new HistoryEvent();
        assertThat(sites.getShard(C).getHistory().getLog(C).readRecent(cutoffIndex + 1, firstEvent))
                .isTrue();
        assertThat(firstEvent.getTimestamp()).isGreaterThan(sites.getEngine(A).getFrontier());
    }

    @Test
    void everySiteCanBeReplacedInTurnAndTradeAgain() {
        for (int site : List.of(C, A, C, B)) {
            replaceSite(site, sites.getEngine(site).getIncarnation(site) + 1);
            sites.advanceMillis(4_000);
            sites.waitUntilConverged();
            assertThat(tryFill(site)).isTrue();
        }
    }

    @Test
    void replacementThatStartsBeforeTheRetirementWaitsAndThenJoins() {
        for (int incarnation = 1; incarnation <= 2; incarnation++) {
            sites.startReplacement(C);
            sites.runLoad(2_000, 1);
            sites.orderSiteState(C, new SiteState(incarnation, false));
            sites.advanceMillis(4_000);

            assertThat(sites.getEngine(C).getIncarnation(C)).isEqualTo(incarnation);
            assertThat(tryFill(C)).isTrue();
        }
    }

    @Test
    void survivorGetsTheEndOfTheRetiredLogFromTheOtherSurvivorAndNotFromTheReplacement() {
        sites.network.cutLink(B, C);
        sites.measureConfirmation(C);
        sites.network.isolateSite(C);
        sites.network.cutDirection(A, B);
        sites.orderSiteState(C, new SiteState(1, false));
        sites.waitUntil(() -> sites.getEngine(A).getShipping().isAdmitted(C, 1));
        sites.startReplacement(C);
        sites.network.healLinks();
        sites.network.cutDirection(A, B);
        sites.waitUntil(() -> sites.getEngine(C).getShipping().isAdmitted(C, 1));
        sites.network.cutDirection(A, C);
        sites.advanceMillis(500);

        sites.network.healLinks();
        sites.network.cutDirection(A, C);

        sites.waitUntil(() -> sites.getEngine(B).getIncarnation(C) == 1);
    }

    private void replaceSite(int site, int newIncarnation) {
        sites.runLoad(50, 1);
        sites.network.isolateSite(site);
        sites.orderSiteState(site, new SiteState(newIncarnation - 1, true));
        sites.runLoad(1_500, 1);
        sites.orderSiteState(site, new SiteState(newIncarnation, false));
        sites.startReplacement(site);
        sites.network.healLinks();
    }

    private boolean tryFill(int site) {
        int fillCount = sites.getShard(site).countOwnEvents(EventType.FILL);
        sites.sendBuyOrder(site, 1);
        sites.advanceMillis(300);
        return sites.getShard(site).countOwnEvents(EventType.FILL) > fillCount;
    }
}
