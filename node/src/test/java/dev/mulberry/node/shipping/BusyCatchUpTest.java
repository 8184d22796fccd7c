package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site c returns from a partition while every node stays busy, and the load continues. */
class BusyCatchUpTest {
    private static final int PARTITION_MILLIS = 3_000;

    /** Buffers have a sixteenth of their size, so 4 orders per millisecond stand for 64,000 a second in one shard of each site. */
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

        sites.runLoad((int) (1.2 * PARTITION_MILLIS / (CatchUpController.MIN_SPEED - 1)), ordersPerMillisecond);

        assertThat(measureLag(sites, A, C)).isLessThan(Duration.ofMillis(100));
        assertThat(measureLag(sites, C, A)).isLessThan(Duration.ofMillis(100));
    }

    private static Duration measureLag(ThreeSites sites, int origin, int importer) {
        return Duration.ofNanos(sites.getEngine(origin).getLastTimestamp(origin)
                - sites.getEngine(importer).getLastTimestamp(origin));
    }
}
