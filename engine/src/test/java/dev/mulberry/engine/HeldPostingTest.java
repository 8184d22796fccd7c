package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site c gets a mass cancel without an age while site a, which may have accepted its first copy, is partitioned. */
class HeldPostingTest extends Rules5Fixture {
    private static final long CANCEL_ID = 1000;

    @BeforeEach
    void isolateSite() {
        venue.setIsolated(a.site, true);
    }

    @Test
    void postingThatFollowsTheFirstCopyTradesAgainAtEverySite() {
        cancelAll(a, CANCEL_ID);
        postAndCancelAll(CANCEL_ID + 1);
        venue.getSites().forEach(TestSite::restartFromSnapshot);

        healAndBuyEverywhere();

        assertThat(c.findEvents(EventType.SUSPENDED)).hasSize(1);
        assertThat(c.findEvents(EventType.RESUMED)).hasSize(1);
        assertThat(a.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, 10))
                .singleElement()
                .matches(quota -> quota.filled() == 15);
    }

    @Test
    void newMassCancelStopsThePostingAtOnceAndEndsItAtTheHeal() {
        postAndCancelAll(CANCEL_ID + 1);
        b.buy(1, TimeInForce.DAY, 5);
        c.buy(2, TimeInForce.DAY, 5);

        healAndBuyEverywhere();

        assertThat(venue.getSites())
                .allMatch(site -> site.findEvents(EventType.FILL).isEmpty()
                        && site.engine.getQueries().getPostingCount() == 0);
    }

    @Test
    void postingThatPrecedesTheFirstCopyEndsAtTheHeal() {
        venue.advance(5000);
        c.offer(CANCEL_ID + 1, 90);
        cancelAll(a, CANCEL_ID);
        postAndCancelAll(CANCEL_ID + 2);

        healAndBuyEverywhere();

        assertThat(a.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, 10))
                .map(PostingQuota::requestId)
                .containsExactly(CANCEL_ID + 2);
    }

    @Test
    void otherMassCancelsThatArriveAtTheHealEndOnlyThePostingsThatPrecedeThem() {
        cancelAll(a, CANCEL_ID - 1);
        cancelAll(a, CANCEL_ID);
        venue.advance(5000);
        c.offer(CANCEL_ID + 1, 90);
        for (int index = 2; index < 20; index++) {
            cancelAll(a, CANCEL_ID + index);
        }
        postAndCancelAll(CANCEL_ID + 20);

        healAndBuyEverywhere();

        assertThat(a.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, 10))
                .singleElement()
                .matches(quota -> quota.requestId() == CANCEL_ID + 20 && quota.filled() == 15);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void heldPostingIsCancelledByARetirementOrTheNextMassCancel(boolean isRetired) {
        postAndCancelAll(CANCEL_ID + 1);

        if (isRetired) {
            retireSite(a, b);
        } else {
            cancelAll(c, CANCEL_ID + 2);
        }
        venue.advancePastTimeouts();

        assertThat(c.engine.getQueries().isFillable(DEALER, CANCEL_ID + 1, INSTRUMENT))
                .isFalse();
    }

    @Test
    void continuousMassCancelsOfAnotherAccountDoNotPostponeTheDecision() {
        int otherDealer = DEALER + 100;
        healSite(a);
        for (TestSite peer : List.of(b, c)) {
            venue.setDelay(a.site, peer.site, 3000);
            venue.setDelay(peer.site, a.site, 3000);
        }
        venue.advance(5000);
        cancelAll(a, CANCEL_ID);
        venue.advance(2000);
        c.commit(c.commands.writePost(otherDealer, CANCEL_ID + 1, INSTRUMENT, Side.SELL, PRICE, 90, 0, 0));
        c.commit(c.commands.writeMassCancel(otherDealer, CANCEL_ID, ALL_INSTRUMENTS));
        c.offer(CANCEL_ID + 1, 90);
        cancelAll(c, CANCEL_ID);
        venue.advance(500);
        assertThat(c.findEvents(EventType.SUSPENDED)).hasSize(2);

        for (int index = 2; index < 30; index++) {
            c.commit(c.commands.writeMassCancel(otherDealer, CANCEL_ID + index, ALL_INSTRUMENTS));
            c.restartFromSnapshot();
            venue.advance(500);
        }

        assertThat(c.findEvents(EventType.RESUMED)).hasSize(1);
    }

    @Test
    void continuousSweepOfAnotherAccountDoesNotPostponeTheDecision() {
        holdTwoPostingsDuringASweep();

        assertThat(c.findEvents(EventType.RESUMED)).hasSize(1);
    }

    private void holdTwoPostingsDuringASweep() {
        int otherDealer = DEALER + 100;
        for (int index = 1; index <= 20_000; index++) {
            c.commit(c.commands.writePost(otherDealer, index, INSTRUMENT + 1, Side.SELL, PRICE, 90, 0, 0));
        }
        cancelAll(a, CANCEL_ID);
        venue.advance(2000);
        c.commit(c.commands.writePost(otherDealer, CANCEL_ID + 1, INSTRUMENT, Side.SELL, PRICE, 90, 0, 0));
        c.commit(c.commands.writeMassCancel(otherDealer, CANCEL_ID, INSTRUMENT));
        postAndCancelAll(CANCEL_ID + 1);
        venue.setIsolated(a.site, false);
        venue.setCut(a.site, b.site, true);
        venue.setCut(a.site, c.site, true);
        venue.advancePastTimeouts();

        for (int index = 2; index < 100; index++) {
            c.commit(c.commands.writeMassCancel(otherDealer, CANCEL_ID + index, INSTRUMENT + 2));
            c.importFrom(a);
        }

        assertThat(c.findEvents(EventType.SUSPENDED)).hasSize(2);
    }

    @Test
    void importedPostingDoesNotResumeIfAMassCancelOfTheOtherScopeCoversIt() {
        a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID, INSTRUMENT));
        venue.advance(5000);
        c.offer(CANCEL_ID + 1, 90);
        b.commit(b.commands.writeMassCancel(DEALER, CANCEL_ID, INSTRUMENT));
        cancelAll(b, CANCEL_ID + 2);

        b.importFrom(c);
        c.importFrom(a);
        b.importFrom(a);
        b.importFrom(c);

        assertThat(b.buyLocally(1, 5)).isZero();
    }

    @Test
    void postingWithAnEarlierIdIsCancelledAtOnce() {
        postAndCancelAll(CANCEL_ID - 1);

        assertThat(c.engine.getQueries().isFillable(DEALER, CANCEL_ID - 1, INSTRUMENT))
                .isFalse();
    }

    @Test
    void massCancelWhoseIdIsTheCurrentTimeCancelsAtOnce() {
        long nowMicros = TimeUnit.NANOSECONDS.toMicros(TestSite.START_WALL_NANOS + c.nowNanos);
        c.offer(nowMicros + 1, 90);

        cancelAll(c, nowMicros);

        assertThat(c.engine.getQueries().isFillable(DEALER, nowMicros + 1, INSTRUMENT))
                .isFalse();
    }

    private void postAndCancelAll(long postingId) {
        venue.advance(5000);
        c.offer(postingId, 90);
        cancelAll(c, CANCEL_ID);
        venue.advance(10_000);
    }

    private void healAndBuyEverywhere() {
        healSite(a);
        venue.advance(6000);
        venue.getSites().forEach(site -> site.buy(10 + site.site, TimeInForce.DAY, 5));
        venue.advancePastTimeouts();
    }

    private static void cancelAll(TestSite site, long requestId) {
        site.commit(site.commands.writeMassCancel(DEALER, requestId, ALL_INSTRUMENTS));
    }
}
