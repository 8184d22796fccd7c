package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An evicted id never runs again, and bars no other sequence of ids. */
class EvictedIdsTest {
    private static final long NOW_MICROS = TestSite.START_WALL_NANOS / 1000;

    private final TestSite site = new TestSite(new EngineSettings(0, 1, 8, 8, 0, 256));
    private final List<Long> sentIds = new ArrayList<>();

    @Test
    void countersAndClocksOfOneAccountAllRunOnce() {
        sendOrder(Long.MAX_VALUE - 1);
        for (long step = 1; step <= 500; step++) {
            for (long firstId : new long[] {0, 1_000_000, NOW_MICROS, TestSite.START_WALL_NANOS, 1L << 48, 2L << 48}) {
                sendOrder(firstId + 64 * step);
            }
        }

        assertThat(site.refusals).isEmpty();
        assertNoRepeatRuns();
    }

    @Test
    void anyNumberOfStrayIdsLeavesTheCurrentTimeUsable() {
        new Random(1).longs(500, 1, 2 * NOW_MICROS).forEach(this::sendOrder);
        site.refusals.clear();
        site.nowNanos += 1_000_000;
        sendOrder(NOW_MICROS + 1000);

        assertThat(site.refusals).isEmpty();
        assertNoRepeatRuns();
    }

    @Test
    void upgradeEndsTheLockOutByAHugeId() {
        site.rulesVersion = 3;
        sendOrder(Long.MAX_VALUE - 1);
        LongStream.rangeClosed(1, 9).forEach(this::sendOrder);
        assertThat(site.refusals).containsExactly(Reason.OUTCOME_UNKNOWN);

        site.rulesVersion = 4;
        sendOrder(NOW_MICROS);
        sendOrder(Long.MAX_VALUE - 1);

        assertThat(site.findAnswers(NOW_MICROS)).hasSize(1);
        assertThat(site.findAnswers(Long.MAX_VALUE - 1)).hasSize(1);
    }

    private void sendOrder(long requestId) {
        sentIds.add(requestId);
        site.buy(requestId, TimeInForce.IOC, 1);
    }

    private void assertNoRepeatRuns() {
        int runCount = site.findEvents(EventType.ORDER_EXPIRED).size();
        List.copyOf(sentIds).forEach(this::sendOrder);
        assertThat(site.findEvents(EventType.ORDER_EXPIRED)).hasSize(runCount);
    }
}
