package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.ImportResult;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteLossTest extends ThreeSiteFixture {
    @Test
    void scenario22SurvivorsCloseTheLogAtTheLargerIndexAndRejectTheSite() {
        LongStream.rangeClosed(1, 12).forEach(requestId -> c.offer(requestId, 9));
        a.importFrom(c, 0, c.site, 1, 10);
        b.importFrom(c, 0, c.site, 1, 8);
        venue.setIsolated(2, true);

        retireSite(c, b);
        assertThat(a.engine.getCutoffIndex(c.site, 0)).isEqualTo(10);
        assertThat(b.engine.getCutoffIndex(c.site, 0)).isEqualTo(10);
        healSite(c);

        assertThat(a.importFrom(c)).isEqualTo(ImportResult.REFUSED);
        assertThat(c.buyLocally(13, 1)).isZero();
        assertThat(c.refusals).containsExactly(Reason.SITE_RETIRED);
    }

    @Test
    void survivorAnswersTheRequestsThatTheLostSiteLeftPending() {
        LongStream.rangeClosed(1, 3).forEach(requestId -> c.offer(requestId, 90));
        venue.advancePastTimeouts();
        c.cancel(DEALER, 4, 1);
        c.amend(5, 2, UNCHANGED, 10);
        b.importFrom(c);
        venue.setIsolated(2, true);
        b.amend(6, 3, PRICE + 1, UNCHANGED);

        retireSite(c, b);

        assertThat(b.findLastAnswer(4).getType()).isEqualTo(EventType.CANCELLED);
        assertThat(b.findLastAnswer(5).get(EventField.QUANTITY))
                .as("the share in doubt")
                .isEqualTo(30);
        assertThat(b.findLastAnswer(6).getType()).isEqualTo(EventType.REPRICED);
    }

    @Test
    void survivorEndsAnOrderWhoseLogClosesBetweenTwoOfItsFills() {
        a.offer(1, 90);
        a.offer(2, 90);
        venue.advancePastTimeouts();
        venue.setIsolated(2, true);
        c.buyLocally(3, 50);
        long firstFillIndex = c.getLog(c.site).stream()
                .filter(logged -> logged.event().getType() == EventType.FILL)
                .findFirst()
                .orElseThrow()
                .index();
        a.importFrom(c, 0, c.site, 1, firstFillIndex);

        retireSite(c, b);

        assertThat(b.findAnswerTypes(3)).containsExactly(EventType.FILL, EventType.ORDER_EXPIRED);
        assertThat(b.findLastAnswer(3).get(EventField.REMAINING_QUANTITY)).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void earlyCancelThatWasLostWithItsSiteStillEndsThePosting(boolean stamping) {
        offerEverywhere(a, 90);
        venue.setIsolated(c.site, true);
        b.stamping = stamping;
        b.commit(b.commands.writeEarlyCancel(DEALER, 2, INSTRUMENT, 1));
        b.commit(b.commands.writeEarlyCancel(DEALER, 2, INSTRUMENT, 1));
        b.restartFromSnapshot();
        b.stamping = true;

        retireSite(c, a);

        assertThat(b.buyLocally(3, 30)).isZero();
        assertThat(a.findAnswerTypes(2)).containsExactly(EventType.CANCEL_PENDING, EventType.CANCELLED);
        assertThat(a.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void earlyCancelThatWasLostWithItsSiteStrandsNoQuotaUnderRulesVersion3() {
        venue.getSites().forEach(site -> site.rulesVersion = 3);
        offerEverywhere(a, 90);
        venue.setIsolated(2, true);
        b.commit(b.commands.writeEarlyCancel(DEALER, 2, INSTRUMENT, 1));

        retireSite(c, a);

        assertThat(b.buyLocally(3, 30)).isEqualTo(30);
    }

    @ParameterizedTest
    @CsvSource({"true, 39", "false, 27"})
    void orderTakesAReclaimedReserveBeforeTheScanReachesIt(boolean isShared, long expectedShare) {
        int postingCount = 4000;
        int bestPostingId = postingCount / 2;
        for (int requestId = 1; requestId <= postingCount; requestId++) {
            if (requestId == bestPostingId) {
                venue.setIsolated(c.site, !isShared);
                c.offer(requestId, PRICE - 1, 90, 0);
                healSite(c);
                c.setPolicy(PolicyKind.NAIVE, 60, 100);
                venue.advancePastTimeouts();
            } else {
                a.commit(a.commands.writePost(DEALER, requestId, INSTRUMENT + 1, Side.SELL, PRICE, 90, 0, 0));
            }
        }
        venue.advancePastTimeouts();
        venue.setIsolated(c.site, true);
        a.offer(postingCount + 1, 90);
        b.commit(b.commands.writeRetireSite(c.site, 0));
        a.importFrom(b);

        assertThat(a.buyLocally(postingCount + 2, expectedShare)).isEqualTo(expectedShare);
        assertThat(a.findEvents(EventType.FILL))
                .extracting(fill -> fill.get(EventField.PRICE))
                .containsOnly(PRICE - 1);
    }

    /** The order arrives before any site's scan has reached the best posting. */
    @ParameterizedTest
    @CsvSource({"IOC, 0, 10", "FOK, 0, 0", "IOC, 2, 10", "FOK, 2, 0"})
    void replacementNeverFillsItsPredecessorsShare(
            TimeInForce timeInForce, long postingMinimum, long expectedQuantity) {
        int postingCount = 20_000;
        for (int requestId = 1; requestId <= postingCount; requestId++) {
            a.offer(requestId, requestId == postingCount / 2 ? PRICE - 1 : PRICE + 1, 90, postingMinimum);
        }
        venue.advancePastTimeouts();
        venue.setIsolated(c.site, true);
        a.commit(a.commands.writeJoinSite(c.site, 1));
        b.commit(b.commands.writeJoinSite(c.site, 1));
        b.importFrom(a);
        a.importFrom(b);
        TestSite replacement = venue.replaceSite(c.site);
        replacement.stamping = false;
        for (int count = 0; count < 12; count++) {
            replacement.importFrom(a, 0, count % 3, 1, a.getLog(count % 3).size());
        }

        replacement.stamping = true;
        replacement.offer(postingCount + 1, 30);
        replacement.commit(replacement.commands.writeOrder(
                TRADER,
                postingCount + 2,
                INSTRUMENT,
                Side.BUY,
                timeInForce,
                PRICE,
                20,
                0,
                Protocol.DEFAULT_QUOTA_WAIT_MILLIS,
                Protocol.NO_PRICE_PROTECTION_BPS));

        assertThat(replacement.sumFills(postingCount + 2)).isEqualTo(expectedQuantity);
    }

    @Test
    void scenario26ReplacementWithASlowClockStampsAfterTheStableHistory() {
        offerEverywhere(c, 90);
        venue.setIsolated(2, true);
        retireSite(c, a);
        a.offer(2, 90);
        venue.advancePastTimeouts();
        long frontier = b.engine.getFrontier();
        assertThat(frontier).isGreaterThanOrEqualTo(a.findLastAnswer(2).getTimestamp());

        TestSite replacement = venue.replaceSite(c.site);
        replacement.clockOffsetNanos = -60_000 * ShardClock.NANOS_PER_MILLI;
        venue.advancePastTimeouts();
        replacement.buyLocally(3, 1);
        assertThat(replacement.refusals).containsExactly(Reason.UNAVAILABLE);
        a.commit(a.commands.writeJoinSite(c.site, 1));
        venue.advancePastTimeouts();

        assertThat(replacement.buyLocally(3, 1))
                .as("a replacement starts without quota")
                .isZero();
        int cutoffIndex = (int) b.engine.getCutoffIndex(c.site, 0);
        assertThat(b.getLog(c.site).get(cutoffIndex).event().getTimestamp()).isGreaterThan(frontier);
        assertThat(b.engine.getIncarnationAt(c.site, cutoffIndex + 1L)).isOne();
    }
}
