package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AmendTest extends ThreeSiteFixture {
    @Test
    void reductionWithinTheHomesShareIsFinalAtOnce() {
        offerEverywhere(a, 90);

        a.amend(2, 1, UNCHANGED, 70);

        assertThat(a.findAnswerTypes(2)).containsExactly(EventType.AMENDED);
        assertThat(a.getQuota(1).shares()).containsExactly(10L, 30L, 30L);
    }

    @Test
    void reductionBelowConcurrentFillsEndsAtTheFilledQuantity() {
        offerEverywhere(a, 90);

        a.amend(2, 1, UNCHANGED, 10);
        b.buyLocally(3, 25);
        venue.advancePastTimeouts();

        assertThat(a.findAnswerTypes(2)).containsExactly(EventType.REDUCTION_STARTED, EventType.AMENDED);
        assertThat(a.findLastAnswer(2).get(EventField.QUANTITY)).isEqualTo(25);
        assertThat(c.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void soldOutPostingIsNotIncreasedWhileItsCloseIsBehindOtherWork() {
        int postingCount = 2000;
        LongStream.rangeClosed(1, postingCount).forEach(requestId -> a.offer(requestId, 3));
        venue.advancePastTimeouts();
        for (TestSite site : venue.getSites()) {
            LongStream.range(0, postingCount).forEach(index -> site.buyLocally(10_000L * (site.site + 1) + index, 1));
        }
        a.stamping = false;
        venue.advancePastTimeouts();
        a.stamping = true;

        a.amend(5000, postingCount, UNCHANGED, 9);

        assertThat(a.engine.getQueries().getPostingCount()).isGreaterThan(1);
        assertThat(a.findAnswerTypes(postingCount)).endsWith(EventType.POSTING_CLOSED);
        assertThat(a.findLastAnswer(5000).getReason()).isEqualTo(Reason.TARGET_CLOSED);
    }

    @Test
    void scenario13RaisingAPendingReductionIssuesNothing() {
        offerEverywhere(a, 150);
        a.amend(2, 1, UNCHANGED, 100);
        venue.advancePastTimeouts();
        assertThat(a.getQuota(1).shares()).containsExactly(0L, 50L, 50L);
        venue.setIsolated(0, true);

        a.amend(3, 1, UNCHANGED, 40);
        a.amend(4, 1, UNCHANGED, 80);
        assertThat(a.buyLocally(5, 1)).isZero();
        healSite(a);

        assertThat(a.getQuota(1).issued()).isEqualTo(150);
        assertThat(a.findLastAnswer(3).getReason()).isEqualTo(Reason.STALE_AMEND);
        assertThat(a.findLastAnswer(4).get(EventField.QUANTITY)).isEqualTo(80);
    }

    @Test
    void hugeIdOfAnotherProcessSupersedesNoLaterAmend() {
        offerEverywhere(a, 90);

        a.amend(Long.MAX_VALUE - 2, 1, PRICE + 1, UNCHANGED);
        a.amend(2, 1, PRICE + 2, UNCHANGED);
        a.amend(Long.MAX_VALUE - 1, 1, PRICE + 3, UNCHANGED);
        b.amend(3, 1, PRICE + 4, UNCHANGED);
        venue.advancePastTimeouts();

        assertThat(b.findEvents(EventType.REPRICED)).hasSize(4);
    }

    @Test
    void amendThatAPartitionHeldUpIsStaleAtAnyDistance() {
        offerEverywhere(a, 90);
        venue.setIsolated(b.site, true);

        b.amend(2, 1, PRICE + 1, UNCHANGED);
        venue.advance(3000);
        a.amend(1_000_000_000, 1, PRICE + 2, UNCHANGED);
        healSite(b);

        assertThat(b.findLastAnswer(2).getReason()).isEqualTo(Reason.STALE_AMEND);
    }

    @Test
    void reductionThatBecomesFinalAfterALaterRepriceKeepsADelayedAmendStale() {
        offerEverywhere(a, 90);
        venue.setIsolated(b.site, true);
        b.amend(3, 1, PRICE + 1, UNCHANGED);
        a.amend(2, 1, UNCHANGED, 50);
        a.amend(1_000_000_000, 1, PRICE + 2, UNCHANGED);
        venue.advance(3000);
        assertThat(a.findAnswerTypes(2)).containsExactly(EventType.REDUCTION_STARTED, EventType.AMENDED);

        healSite(b);

        assertThat(b.findLastAnswer(3).getReason()).isEqualTo(Reason.STALE_AMEND);
    }

    @Test
    void scenario14OlderAmendFromAnotherSiteIsRejectedOnArrival() {
        offerAtHomeOnly(a, 100);

        b.amend(2, 1, UNCHANGED, 200);
        a.amend(3, 1, UNCHANGED, 50);
        venue.advancePastTimeouts();

        assertThat(b.findAnswerTypes(2)).containsExactly(EventType.AMEND_REQUESTED, EventType.REJECTED);
        assertThat(b.findLastAnswer(2).getReason()).isEqualTo(Reason.STALE_AMEND);
        assertThat(b.getQuota(1).shares()).containsExactly(50L, 0L, 0L);
    }
}
