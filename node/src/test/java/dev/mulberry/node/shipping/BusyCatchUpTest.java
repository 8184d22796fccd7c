package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.shard.BackgroundCredit;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site c returns from a partition while every node stays busy, and the load continues. */
class BusyCatchUpTest {
    private static final int PARTITION_MILLIS = 3_000;

    /**
     * Buffers have a sixteenth of their size, so 4 orders per millisecond stand for 64,000 a second in one shard of
     * each site.
     */
    @ParameterizedTest
    @CsvSource({"2, 1", "4, 8", "8, 1"})
    void backlogDrainsAtTheMinimumSpeed(int ordersPerMillisecond, int readMillis) {
        ThreeSites sites = new ThreeSites(1, 16);
        sites.backgroundIntervalMillis = readMillis;
        sites.busyShare = 0.95;
        sites.postOffer(A, 900_000_000);
        sites.runLoad(500, ordersPerMillisecond);
        sites.network.isolateSite(C);
        sites.runLoad(PARTITION_MILLIS, ordersPerMillisecond);
        sites.network.healLinks();

        sites.runLoad((int) (1.2 * PARTITION_MILLIS / (CatchUpSpeed.MIN_SPEED - 1)), ordersPerMillisecond);

        assertThat(measureLag(sites, A, C)).isLessThan(Duration.ofMillis(100));
        assertThat(measureLag(sites, C, A)).isLessThan(Duration.ofMillis(100));
    }

    /** A saturated loop proposes rarely, so its events have equal timestamps with long gaps between them. */
    @Test
    void saturatedSiteImportsTheBacklogOfSaturatedSitesSlowly() {
        int ordersPerMillisecond = 20;
        ThreeSites sites = new ThreeSites(1, 1);
        sites.busyShare = 0.95;
        sites.postOffer(A, 900_000_000);
        sites.advanceMillis(500);
        sites.getShard(A).setStepInterval(Duration.ofMillis(10));
        sites.getShard(B).setStepInterval(Duration.ofMillis(10));
        sites.getShard(C).setStepInterval(Duration.ofMillis(100));
        sites.network.isolateSite(C);
        sites.runLoad(6_000, ordersPerMillisecond);
        sites.network.healLinks();
        sites.runLoad(1_000, ordersPerMillisecond);
        Duration initialLag = measureLag(sites, A, C);

        sites.runLoad(2_000, ordersPerMillisecond);

        assertThat(initialLag.minus(measureLag(sites, A, C))).isBetween(Duration.ofMillis(200), Duration.ofMillis(800));
    }

    @ParameterizedTest
    @CsvSource({"0, 3, 1", "0.95, 24, 3"})
    void shareOfABusyLoopPaysForAllReplicas(double busyShare, int shareDivisor, int payingReplicaCount) {
        ThreeSites sites = new ThreeSites(1, 1);
        sites.busyShare = busyShare;
        BacklogAdmission admission = new BacklogAdmission(sites.getShard(C), () -> false, () -> {});
        long eventCount = 0;

        for (int elapsedMillis = 0; elapsedMillis < 1000; elapsedMillis++) {
            while (admission.tryAcquireEvent(sites.getMonotonicNanos())) {
                eventCount++;
            }
            sites.advanceMillis(1);
        }

        long eventNanos = BackgroundCredit.ROWS_PER_INPUT * BackgroundScheduler.NANOS_PER_ROW;
        assertThat(eventCount * eventNanos * payingReplicaCount)
                .isCloseTo(Duration.ofSeconds(1).toNanos() / shareDivisor, withinPercentage(10));
    }

    /** Site b applies one window of unapplied events per step, which is less than the minimum speed admits. */
    @Test
    void idleSiteStaysInStepWithOneThatCannotApplyItsImports() {
        int ordersPerMillisecond = 60;
        ThreeSites sites = new ThreeSites(1, 1);
        sites.postOffer(A, 900_000_000);
        sites.advanceMillis(500);
        sites.network.isolateSite(C);
        sites.runLoad(5_000, ordersPerMillisecond);
        sites.getShard(B).setStepInterval(Duration.ofMillis(150));
        sites.network.healLinks();

        sites.runLoad(3_000, ordersPerMillisecond);

        assertThat(measureLag(sites, C, B).minus(measureLag(sites, C, A))).isLessThan(Duration.ofMillis(600));
    }

    private static Duration measureLag(ThreeSites sites, int origin, int importer) {
        return Duration.ofNanos(sites.getEngine(origin).getLastTimestamp(origin)
                - sites.getEngine(importer).getLastTimestamp(origin));
    }
}
