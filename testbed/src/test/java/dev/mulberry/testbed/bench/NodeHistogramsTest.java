package dev.mulberry.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.mulberry.testbed.record.Observations.DurationSummary;
import org.junit.jupiter.api.Test;

class NodeHistogramsTest {
    @Test
    void summarizesOnlyWhatWasRecordedBetweenTwoScrapes() {
        NodeHistograms during = parseScrape(150, 198, 200, 3.0).subtract(parseScrape(100, 100, 100, 1.0));

        assertThat(during.summarizeDurations())
                .containsOnly(entry("shard_iteration", new DurationSummary(100, 20, 0.5, 2, 2)));
        assertThat(during.computeBusyShares(4)).containsOnly(entry("a1/shard-0", 0.5));
    }

    @Test
    void countsARestartedNodeFromItsStart() {
        NodeHistograms during = parseScrape(10, 10, 10, 2.0).subtract(parseScrape(100, 100, 100, 1.0));

        assertThat(during.summarizeDurations())
                .containsOnly(entry("shard_iteration", new DurationSummary(10, 200, 0.5, 0.5, 0.5)));
    }

    private static NodeHistograms parseScrape(int shortCount, int mediumCount, int totalCount, double sumSeconds) {
        NodeHistograms histograms = new NodeHistograms();
        histograms.addSamples("a1", """
                mulberry_loop_iteration_seconds_bucket{loop="a1/shard-0",le="5.0E-4"} %s
                mulberry_loop_iteration_seconds_bucket{loop="a1/shard-0",le="0.002"} %s
                mulberry_loop_iteration_seconds_bucket{loop="a1/shard-0",le="+Inf"} %s
                mulberry_loop_iteration_seconds_sum{loop="a1/shard-0"} %s
                """.formatted(shortCount, mediumCount, totalCount, sumSeconds));
        return histograms;
    }
}
