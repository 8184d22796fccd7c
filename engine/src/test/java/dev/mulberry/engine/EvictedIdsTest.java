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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    static Stream<long[]> listFirstIds() {
        return Stream.of(
                new long[] {1_000_000_000_000_000L, NOW_MICROS - 1000},
                new long[] {1, 20_000_000_000_000L, 21_000_000_000_000L},
                LongStream.range(0, 12).map(index -> 1 + index * 1_000_000_000).toArray());
    }

    @ParameterizedTest
    @MethodSource("listFirstIds")
    void denseSequencesDoNotLockEachOtherOut(long[] firstIds) {
        for (long step = 0; step < 100; step++) {
            for (long firstId : firstIds) {
                sendOrder(firstId + step);
            }
        }

        assertThat(site.refusals).isEmpty();
        assertNoRepeatRuns();
    }

    @Test
    void sparseCountersDoNotLockEachOtherOut() {
        for (long step = 0; step < 100; step++) {
            for (long index = 0; index < 12; index++) {
                sendOrder(1 + index * 1_000_000_000 + step * 10_000);
            }
        }

        assertThat(site.refusals).isEmpty();
    }

    /** Bounded ranges cannot hold 17 sequences, or two clocks that are 30 s apart, without covering unused ids. */
    @ParameterizedTest
    @CsvSource({"17,100000000000000", "2,30000000"})
    void aNewIdAmongEvictedOnesIsUnknownAndNoIdRunsTwice(int sequenceCount, long distance) {
        for (long step = 0; step < 100; step++) {
            for (long index = 1; index <= sequenceCount; index++) {
                sendOrder(NOW_MICROS - index * distance + step);
            }
        }
        assertThat(site.refusals).containsOnly(Reason.OUTCOME_UNKNOWN);

        List.copyOf(sentIds).forEach(this::sendOrder);

        assertThat(sentIds).allMatch(requestId -> site.findAnswers(requestId).size() <= 1);
        assertThat(site.refusals).containsOnly(Reason.OUTCOME_UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aCounterIdEvictedBesideAClockIdUnderRules3NeverRunsAgain(int previousRulesVersion) {
        site.rulesVersion = 3;
        sendOrder(1001);
        sendOrder(1002);
        LongStream.range(NOW_MICROS - 100, NOW_MICROS - 80).forEach(this::sendOrder);
        site.rulesVersion = previousRulesVersion;
        sendOrder(NOW_MICROS - 2);

        site.rulesVersion = 5;
        sendOrder(1001);
        site.cancel(TestSite.TRADER, NOW_MICROS - 1, 1002);

        assertThat(site.findAnswers(1001)).hasSize(1);
        assertThat(site.findLastAnswer(NOW_MICROS - 1).getReason()).isEqualTo(Reason.OUTCOME_UNKNOWN);
    }

    @Test
    void aHugeIdOfRules3BarsOnlyTheClockIdsFromBeforeTheUpgrade() {
        site.rulesVersion = 3;
        sendOrder(NOW_MICROS - 1);
        LongStream.range(Long.MAX_VALUE - 20, Long.MAX_VALUE).forEach(this::sendOrder);

        site.rulesVersion = 5;
        for (int second = 1; second <= 2; second++) {
            site.nowNanos += 1_000_000_000;
            site.offer(second, 2 * TestSite.PRICE, 1, 0);
            site.restartFromSnapshot();
            sendOrder(NOW_MICROS + second * 1_000_000L - 500);
        }
        assertThat(site.refusals).isEmpty();

        assertNoRepeatRuns();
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
