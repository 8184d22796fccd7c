package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The reason and total with which a cancel ends when its target is not live at its site. */
class CancelAnswerTest extends ThreeSiteFixture {
    private static final long UNKNOWN = Protocol.UNKNOWN_QUANTITY;

    /** More than a shard retains of its requests after 20 s, and of its closed postings. */
    private static final int EVICTION_COUNT = 8300;

    @Test
    void orderThatFilledAtAnotherSiteHasEnded() {
        fillOrderAtSiteA();

        cancelAndAdvance(b, TRADER, 3, 2);

        assertCancelled(b, 3, Reason.TARGET_CLOSED, UNKNOWN);
    }

    @Test
    void targetNeverRanIfEverySiteSaysSoWhateverItsId() {
        b.cancel(TRADER, 1, 5);
        venue.advance(TestVenue.ONE_WAY_MILLIS);
        venue.getSites().forEach(TestSite::restartFromSnapshot);
        cancelAndAdvance(c, TRADER, 9, 5);
        a.buy(5, TimeInForce.DAY, 10);

        assertCancelled(b, 1, Reason.UNKNOWN_TARGET, 0);
        assertCancelled(c, 9, Reason.UNKNOWN_TARGET, 0);
        assertThat(a.findAnswerTypes(5)).containsExactly(EventType.REJECTED);
    }

    @Test
    void outcomeIsUnknownOnceTheTargetIsEvicted() {
        offerAtHomeOnly(a, 10);
        a.buyLocally(2, 10);
        venue.advance(25_000);
        LongStream.range(100, 100 + EVICTION_COUNT).forEach(index -> {
            a.offer(2 * index, 1);
            a.cancel(DEALER, 2 * index + 1, 2 * index);
        });
        venue.advancePastTimeouts();

        cancelAndAdvance(a, DEALER, 100_001, 1);
        cancelAndAdvance(b, DEALER, 100_002, 1);
        cancelAndAdvance(b, TRADER, 100_003, 2);

        LongStream.rangeClosed(100_001, 100_003).forEach(id -> assertCancelled(b, id, Reason.OUTCOME_UNKNOWN, UNKNOWN));
    }

    @Test
    void outcomeIsUnknownIfASiteCouldNotLogItsCheck() {
        fillOrderAtSiteA();
        a.stamping = false;
        cancelAndAdvance(b, TRADER, 3, 2);
        a.stamping = true;
        venue.advancePastTimeouts();

        assertCancelled(b, 3, Reason.OUTCOME_UNKNOWN, UNKNOWN);
    }

    @Test
    void outcomeIsUnknownIfTheSiteOfTheTargetIsRetiredOrReplaced() {
        fillOrderAtSiteA();
        a.amend(3, 1, PRICE + 1, UNCHANGED);
        venue.advancePastTimeouts();
        venue.setIsolated(a.site, true);
        b.cancel(TRADER, 4, 2);
        retireSite(a, b);
        assertCancelled(b, 4, Reason.OUTCOME_UNKNOWN, UNKNOWN);

        venue.replaceSite(a.site);
        b.commit(b.commands.writeJoinSite(a.site, 1));
        venue.advancePastTimeouts();
        cancelAndAdvance(b, TRADER, 5, 2);
        cancelAndAdvance(b, DEALER, 6, 3);
        cancelAndAdvance(b, TRADER, 8, 7);

        assertCancelled(b, 5, Reason.OUTCOME_UNKNOWN, UNKNOWN);
        assertCancelled(b, 6, Reason.OUTCOME_UNKNOWN, UNKNOWN);
        assertCancelled(b, 8, Reason.UNKNOWN_TARGET, 0);
    }

    @Test
    void replacementLogsNoCheckBeforeItsFirstAcknowledgement() {
        fillOrderAtSiteA();
        venue.setIsolated(a.site, true);
        retireSite(a, b);
        int predecessorEventCount = b.getLog(a.site).size();
        TestSite replacement = venue.replaceSite(a.site);
        venue.advancePastTimeouts();
        c.commit(c.commands.writeJoinSite(a.site, 1));
        replacement.importFrom(c);

        b.commit(b.commands.writeJoinSite(a.site, 1));
        b.cancel(TRADER, 8, 7);
        replacement.importFrom(b);

        assertThat(replacement.getLog(a.site).get(predecessorEventCount).event().getType())
                .isEqualTo(EventType.IMPORTED);
    }

    @Test
    void orderThatEndedHereAndRestsElsewhereIsCancelled() {
        b.buy(1, TimeInForce.IOC, 10);
        a.buy(1, TimeInForce.DAY, 10);
        venue.advancePastTimeouts();

        cancelAndAdvance(b, TRADER, 2, 1);

        assertThat(a.engine.getQueries().getWaitingOrderCount()).isZero();
    }

    @Test
    void entriesOfRulesVersion3KeepTheirEvents() {
        venue.getSites().forEach(site -> site.rulesVersion = 3);
        fillOrderAtSiteA();

        cancelAndAdvance(b, TRADER, 3, 2);
        cancelAndAdvance(b, TRADER, 4, 5);

        assertCancelled(b, 3, Reason.UNKNOWN_TARGET, UNKNOWN);
        assertThat(b.findAnswerTypes(4)).containsExactly(EventType.REJECTED);
        assertThat(b.findEvents(EventType.TARGET_CHECKED)).isEmpty();
    }

    /** Posts with request id 1, and buys with id 2. */
    private void fillOrderAtSiteA() {
        offerEverywhere(a, 900);
        assertThat(a.buyLocally(2, 50)).isEqualTo(50);
        venue.advancePastTimeouts();
    }

    private void cancelAndAdvance(TestSite site, int accountId, long requestId, long targetRequestId) {
        site.cancel(accountId, requestId, targetRequestId);
        venue.advancePastTimeouts();
    }

    private static void assertCancelled(TestSite site, long requestId, Reason expectedReason, long expectedTotal) {
        Event answer = site.findLastAnswer(requestId);
        assertThat(answer.getType()).isEqualTo(EventType.CANCELLED);
        assertThat(answer.getReason()).isEqualTo(expectedReason);
        assertThat(answer.get(EventField.FILLED_QUANTITY)).isEqualTo(expectedTotal);
    }
}
