package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.settings.EngineSettings;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrontierSamplesTest {
    @ParameterizedTest
    @CsvSource({"5, false", "6, true"})
    void lastEventBeforeAnIdlePeriodIsStableFromItsStart(int rulesVersion, boolean expectedStable) {
        TestSite site = new TestSite(EngineSettings.createDefault(0, 1));
        site.rulesVersion = rulesVersion;
        site.offer(1, 10);
        site.nowNanos += TimeUnit.MILLISECONDS.toNanos(50);
        site.offer(2, 10);
        long lastTimestamp = site.engine.getLastTimestamp(0);

        site.nowNanos += TimeUnit.HOURS.toNanos(2);
        site.offer(3, 10);

        long frontier = site.engine.findFrontierAt(lastTimestamp + TimeUnit.HOURS.toNanos(1));
        assertThat(frontier >= lastTimestamp).isEqualTo(expectedStable);
        assertThat(frontier).isLessThan(site.engine.getLastTimestamp(0));
    }
}
