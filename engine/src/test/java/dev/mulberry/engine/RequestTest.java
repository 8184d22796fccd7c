package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestTest {
    private final TestSite site = TestSite.createSingleSite();

    @Test
    void scenario18RetryAfterARestartFillsOnceAndPointsToTheFirstAnswer() {
        site.offer(1, 100);
        site.buyLocally(2, 10);
        site.restartFromSnapshot();
        site.stamping = false;

        site.offer(1, 100);

        assertThat(site.buyLocally(2, 10)).isEqualTo(10);
        assertThat(site.duplicateIndexes).containsExactly(1L, 2L);
        assertThat(site.appliedEvents).hasSize(2);
    }

    @Test
    void requestThatWasOvertakenByALaterOneStillRuns() {
        site.offer(5, 100);
        site.offer(4, 100);

        assertThat(site.engine.getQueries().getPostingCount()).isEqualTo(2);
    }

    @Test
    void reusedIdIsRefusedOnItsInstrumentAndNewOnAnother() {
        site.offer(1, 100);

        site.offer(1, 101);
        site.commit(site.commands.writePost(TestSite.DEALER, 1, TestSite.INSTRUMENT + 1, Side.SELL, 1, 1, 0, 0));

        assertThat(site.refusals).containsExactly(Reason.REQUEST_ID_REUSED);
        assertThat(site.engine.getQueries().getPostingCount()).isEqualTo(2);
    }

    @Test
    void requestOlderThanTheTableNeverRunsAgain() {
        TestSite small = new TestSite(new EngineSettings(0, 1, 2, 4, Long.MAX_VALUE, 10_000));
        LongStream.rangeClosed(1, 2000).forEach(requestId -> small.offer(requestId, 1));

        small.offer(1996, 1);
        small.offer(1997, 1);

        assertThat(small.refusals).containsExactly(Reason.OUTCOME_UNKNOWN);
        assertThat(small.duplicateIndexes).containsExactly(1997L);
    }

    @Test
    void idleShardEvictsABurstOnceItHasExpired() {
        TestSite small = new TestSite(new EngineSettings(0, 1, 8, 1 << 16, 20_000_000_000L, 1));
        LongStream.rangeClosed(1, 20_000).forEach(requestId -> small.buy(requestId, TimeInForce.IOC, 1));

        small.nowNanos = 20_000_000_000L;
        small.runDueWork();
        assertThat(small.engine.getMemory().retainedRequestCount().getAsInt()).isEqualTo(20_000);

        small.nowNanos = 24_000_000_000L;
        small.runDueWork();
        assertThat(small.engine.getMemory().retainedRequestCount().getAsInt()).isBetween(4000, 4104);
        assertThat(small.engine.getNextDeadlineNanos()).isEqualTo(ShardEngine.NO_DEADLINE);
    }

    @Test
    void fullShardRefusesPostingsAndAcceptsCancels() {
        TestSite small = new TestSite(new EngineSettings(0, 1, 8, 8, 0, 1));
        small.offer(1, 1);

        small.offer(2, 1);
        small.cancel(TestSite.DEALER, 3, 1);

        assertThat(small.refusals).containsExactly(Reason.OVERLOADED);
        assertThat(small.findAnswerTypes(3)).containsExactly(EventType.CANCELLED);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 1, 0, INVALID_PRICE",
        "-1, 1, 0, INVALID_PRICE",
        "1, 0, 0, INVALID_QUANTITY",
        "1, 5, 6, INVALID_QUANTITY",
        "1, 5, -1, INVALID_QUANTITY",
        "1, 9223372036854775807, 0, QUANTITY_LIMIT"
    })
    void invalidPostingIsRejectedWithItsCause(long price, long quantity, long minQuantity, Reason expected) {
        site.offer(1, price, quantity, minQuantity);

        assertThat(site.findLastAnswer(1).getReason()).isEqualTo(expected);
        assertThat(site.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void bookRefusesQuantityThatCouldOverflowItsSums() {
        LongStream.rangeClosed(1, 1001).forEach(requestId -> site.offer(requestId, EngineSettings.MAX_QUANTITY));

        assertThat(site.findLastAnswer(1001).getReason()).isEqualTo(Reason.QUANTITY_LIMIT);
    }

    @Test
    void haltRejectsOrdersAndHoldsRestingOnesUntilTheResume() {
        site.offer(1, TestSite.PRICE + 1, 10, 0);
        site.buy(2, TimeInForce.DAY, 10);
        site.commit(site.commands.writeHalt(5, TestSite.INSTRUMENT, true));
        site.commit(site.commands.writeControlVersion(5));

        site.amend(3, 1, TestSite.PRICE, Protocol.UNCHANGED);
        site.commit(site.commands.writeHalt(4, TestSite.INSTRUMENT, false));
        site.buyLocally(4, 1);
        assertThat(site.findLastAnswer(4).getReason()).isEqualTo(Reason.HALTED);
        assertThat(site.sumFills(2)).isZero();
        site.commit(site.commands.writeHalt(6, TestSite.INSTRUMENT, false));

        assertThat(site.sumFills(2)).isEqualTo(10);
    }

    @Test
    void disablingAnAccountCancelsItsPostingsAndRejectsNewOnes() {
        site.offer(1, 10);

        site.commit(site.commands.writeDisableAccount(1, TestSite.DEALER, true));
        site.offer(2, 10);

        assertThat(site.engine.getQueries().getPostingCount()).isZero();
        assertThat(site.findLastAnswer(2).getReason()).isEqualTo(Reason.ACCOUNT_DISABLED);
    }
}
