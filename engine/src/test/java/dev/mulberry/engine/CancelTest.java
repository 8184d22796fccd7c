package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CancelTest extends ThreeSiteFixture {
    @Test
    void finalAnswerFollowsAndCountsEveryConcurrentFill() {
        offerEverywhere(a, 90);

        b.cancel(DEALER, 2, 1);
        assertThat(b.buyLocally(3, 5)).isZero();
        assertThat(c.buyLocally(4, 7)).isEqualTo(7);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(b.findAnswerTypes(2)).containsExactly(EventType.CANCEL_PENDING, EventType.CANCELLED);
        assertThat(b.findLastAnswer(2).get(EventField.FILLED_QUANTITY)).isEqualTo(7);
    }

    @Test
    void cancelWaitsOnlyForAPartitionedSiteThatHoldsQuota() {
        offerEverywhere(a, 90);
        venue.setIsolated(2, true);
        a.offer(2, 90);

        a.cancel(DEALER, 3, 1);
        a.cancel(DEALER, 4, 2);
        venue.advancePastTimeouts();

        assertThat(a.findAnswerTypes(3)).containsExactly(EventType.CANCEL_PENDING);
        assertThat(a.findAnswerTypes(4)).containsExactly(EventType.CANCEL_PENDING, EventType.CANCELLED);
    }

    @Test
    void cancelOfASoldOutPostingReportsItsTotal() {
        offerAtHomeOnly(a, 10);
        a.buyLocally(2, 10);
        venue.advancePastTimeouts();

        c.cancel(DEALER, 3, 1);

        assertThat(c.findLastAnswer(3).getReason()).isEqualTo(Reason.TARGET_CLOSED);
        assertThat(c.findLastAnswer(3).get(EventField.FILLED_QUANTITY)).isEqualTo(10);
    }

    @Test
    void restingOrderIsCancelledFromAnotherSiteWithOneFinalAnswer() {
        a.buy(1, TimeInForce.DAY, 10);

        b.cancel(TRADER, 2, 1);
        venue.advancePastTimeouts();

        assertThat(b.findAnswerTypes(2))
                .containsExactly(EventType.CANCEL_PENDING, EventType.ORDER_CANCELLED, EventType.TOMBSTONE_REMOVED);
        assertThat(a.engine.getQueries().getWaitingOrderCount()).isZero();
    }

    @Test
    void scenario19CancelThatArrivesTenMinutesBeforeItsTargetStopsIt() {
        venue.setCut(0, 1, true);
        venue.setCut(0, 2, true);
        a.offer(1, 90);
        b.cancel(DEALER, 2, 1);
        b.buy(3, TimeInForce.DAY, 10);
        venue.advance(600_000);

        healSite(a);

        assertThat(b.sumFills(3)).isZero();
        assertThat(b.findAnswerTypes(2)).containsExactly(EventType.CANCEL_PENDING, EventType.CANCELLED);
    }

    @Test
    void requestThatWasCancelledInAdvanceIsRejectedAtEverySite() {
        b.cancel(DEALER, 2, 1);
        venue.advancePastTimeouts();

        a.offer(1, 90);

        assertThat(b.findLastAnswer(2).getReason()).isEqualTo(Reason.UNKNOWN_TARGET);
        assertThat(a.findAnswerTypes(1)).containsExactly(EventType.REJECTED);
    }

    @Test
    void amendThatWasCancelledInAdvanceIsRejected() {
        offerEverywhere(a, 90);
        b.cancel(DEALER, 3, 2);
        venue.advancePastTimeouts();

        a.amend(2, 1, UNCHANGED, 200);

        assertThat(a.findAnswerTypes(2)).containsExactly(EventType.REJECTED);
    }

    @Test
    void cancelWithoutAClockIsAcceptedAndLoggedBeforeTheNextFill() {
        offerEverywhere(a, 90);
        a.stamping = false;

        a.cancel(DEALER, 2, 1);
        a.buyLocally(3, 1);
        assertThat(a.deferredCancelIds).containsExactly(2L);
        assertThat(a.refusals).containsExactly(Reason.CLOCK_UNSYNCHRONIZED);
        assertThat(a.findAnswers(2)).isEmpty();
        assertThat(a.getQuota(1).state()).isEqualTo(PostingState.CANCEL_PENDING);
        a.stamping = true;

        assertThat(a.buyLocally(3, 1)).isZero();
        assertThat(a.findLastAnswer(2).getTimestamp())
                .isLessThan(a.findLastAnswer(3).getTimestamp());
    }

    @Test
    void earlyCancelStopsFillsAheadOfTheBacklog() {
        offerEverywhere(a, 90);
        a.cancel(DEALER, 2, 1);
        List<PendingCancel> cancels = new ArrayList<>();

        assertThat(a.engine.getShipping().scanPendingCancels(c.site, 0, 100, cancels))
                .isZero();
        assertThat(cancels).containsExactly(new PendingCancel(DEALER, 2, INSTRUMENT, 1));
        c.commit(c.commands.writeEarlyCancel(DEALER, 2, INSTRUMENT, 1));

        assertThat(c.buyLocally(3, 1)).isZero();
    }

    @Test
    void massCancelIsSpreadOverEntriesAndSparesLaterPostings() {
        LongStream.rangeClosed(1, 1000).forEach(requestId -> a.offer(requestId, 9));
        b.offer(1001, 9);

        a.commit(a.commands.writeMassCancel(DEALER, 1002, Protocol.ALL_INSTRUMENTS));
        assertThat(a.findEvents(EventType.CANCEL_PENDING)).hasSizeBetween(1, 500);
        a.offer(1003, 9);
        venue.advancePastTimeouts();

        assertThat(c.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, 10))
                .extracting(PostingQuota::requestId)
                .containsExactly(1003L);
    }

    @Test
    void postingIsSuspendedWhileItsHomeIsSilent() {
        a.commit(a.commands.writePost(DEALER, 1, INSTRUMENT, Side.SELL, PRICE, 90, 0, 1000));
        venue.advancePastTimeouts();
        venue.setIsolated(0, true);

        venue.advance(995);
        assertThat(b.buyLocally(2, 1)).isOne();
        venue.advance(5);
        assertThat(b.buyLocally(3, 1)).isZero();
        healSite(a);

        assertThat(b.buyLocally(4, 1)).isOne();
    }
}
