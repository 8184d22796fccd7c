package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplacementTest extends ThreeSiteFixture {
    private static final int COMPETITOR = 3;
    private static final long ORIGINAL_ID = 1;
    private static final long COMPETING_ID = 2;
    private static final long CANCEL_ID = 3;
    private static final long REPLACEMENT_ID = 5;

    @ParameterizedTest
    @CsvSource({"0, -1, 4", "0, 7, 4", "1, -1, 4", "1, 7, 4", "0, -1, " + MassCancels.UNSOLICITED})
    void massCancelBetweenACancelAndItsReplacementRejectsTheReplacement(int site, int instrumentId, long massCancelId) {
        long timestamp = placeAndCancelOrder(a);

        sendMassCancel(venue.getSite(site), massCancelId, instrumentId);
        a.restartFromSnapshot();
        placeReplacement(a, timestamp);

        assertThat(a.findAnswerTypes(REPLACEMENT_ID)).containsExactly(EventType.REJECTED);
        assertThat(a.findLastAnswer(REPLACEMENT_ID).getReason()).isEqualTo(Reason.TARGET_CLOSED);
    }

    /** With this limit, a shard keeps 64 scopes and the watermarks of 512 evicted ones. */
    @ParameterizedTest
    @CsvSource({
        "300, true, 0, REJECTED",
        "300, false, 0, ORDER_RESTING",
        "2000, true, 0, REJECTED",
        "2000, false, 61, ORDER_RESTING"
    })
    void massCancelCoversAReplacementAfterItsScopeIsEvicted(
            int otherScopeCount, boolean covered, int delaySeconds, EventType expectedAnswer) {
        TestSite site =
                new TestSite(new EngineSettings(0, 1, 1 << 13, 1 << 20, 20_000_000_000L, /* maxLiveRows= */ 1024));
        long timestamp = placeAndCancelOrder(site);

        for (int index = covered ? 0 : 1; index <= otherScopeCount; index++) {
            site.commit(site.commands.writeMassCancel(TRADER, 1_000_000L + index, INSTRUMENT + index));
            site.nowNanos += TimeUnit.MILLISECONDS.toNanos(5);
            site.runDueWork();
        }
        site.nowNanos += TimeUnit.SECONDS.toNanos(delaySeconds);
        placeReplacement(site, timestamp);

        assertThat(site.findAnswerTypes(REPLACEMENT_ID)).containsExactly(expectedAnswer);
    }

    @Test
    void massCancelsThatSpareAnOrderSpareItsReplacement() {
        sendMassCancel(a, 1_000_000, Protocol.ALL_INSTRUMENTS);
        long timestamp = placeAndCancelOrder(a);

        sendMassCancel(a, 1_000_001, INSTRUMENT + 1);
        placeReplacement(a, timestamp);

        assertThat(a.findAnswerTypes(REPLACEMENT_ID)).containsExactly(EventType.ORDER_RESTING);
    }

    @Test
    void unchangedPostingKeepsItsPriorityAtEverySiteAndItsWholeQuantity() {
        offerAheadOfCompetitor(PRICE);
        assertThat(b.buyLocally(9, 50)).isEqualTo(50);

        a.cancel(DEALER, CANCEL_ID, ORIGINAL_ID);
        a.restartFromSnapshot();
        postReplacement(REPLACEMENT_ID, ORIGINAL_ID, 900);
        a.cancel(DEALER, 6, REPLACEMENT_ID);
        postReplacement(7, REPLACEMENT_ID, 900);
        venue.advancePastTimeouts();

        assertThat(a.getQuota(7).issued()).isEqualTo(900);
        assertThat(a.getQuota(7).filled()).isZero();
        assertFirstInBook(7);
    }

    @ParameterizedTest
    @CsvSource({"99, 900, 0, 5", "100, 901, 0, 5", "100, 900, 2001, 5", "100, 900, 0, 4"})
    void changedOrLatePostingLosesItsPriorityAsDoesOneUnderOlderRules(
            long originalPrice, long quantity, int delayMillis, int rulesVersion) {
        venue.getSites().forEach(site -> site.rulesVersion = rulesVersion);
        offerAheadOfCompetitor(originalPrice);

        a.cancel(DEALER, CANCEL_ID, ORIGINAL_ID);
        venue.advance(delayMillis);
        postReplacement(REPLACEMENT_ID, ORIGINAL_ID, quantity);

        assertFirstInBook(COMPETING_ID);
    }

    @Test
    void onlyOnePostingInheritsAPriority() {
        offerAheadOfCompetitor(PRICE);
        a.cancel(DEALER, CANCEL_ID, ORIGINAL_ID);

        postReplacement(REPLACEMENT_ID, ORIGINAL_ID, 900);
        postReplacement(6, ORIGINAL_ID, 900);
        a.cancel(DEALER, 7, REPLACEMENT_ID);

        assertFirstInBook(COMPETING_ID);
    }

    /** Returns the timestamp of the order's first report. */
    private static long placeAndCancelOrder(TestSite site) {
        site.buy(ORIGINAL_ID, TimeInForce.DAY, 10);
        site.cancel(TRADER, CANCEL_ID, ORIGINAL_ID);
        return site.findAnswers(ORIGINAL_ID).getFirst().getTimestamp();
    }

    private void sendMassCancel(TestSite site, long requestId, int instrumentId) {
        site.commit(site.commands.writeMassCancel(TRADER, requestId, instrumentId));
        venue.advancePastTimeouts();
    }

    private static void placeReplacement(TestSite site, long replacedTimestamp) {
        int length = site.commands.writeOrder(
                TRADER, REPLACEMENT_ID, INSTRUMENT, Side.BUY, TimeInForce.DAY, PRICE, 10, 0, 0);
        site.commands.setReplacedTimestamp(replacedTimestamp);
        site.commit(length);
    }

    private void offerAheadOfCompetitor(long price) {
        a.offer(ORIGINAL_ID, price, 900, 0);
        a.commit(a.commands.writePost(COMPETITOR, COMPETING_ID, INSTRUMENT, Side.SELL, PRICE, 900, 0, 0));
        venue.advancePastTimeouts();
    }

    private void postReplacement(long requestId, long replacedRequestId, long quantity) {
        int length = a.commands.writePost(DEALER, requestId, INSTRUMENT, Side.SELL, PRICE, quantity, 0, 0);
        a.commands.setReplacedRequestId(replacedRequestId);
        a.commit(length);
    }

    private void assertFirstInBook(long expectedPostingId) {
        venue.advancePastTimeouts();
        for (TestSite site : venue.getSites()) {
            long orderId = 10L + site.site;
            assertThat(site.buyLocally(orderId, 1)).isOne();
            assertThat(site.findLastAnswer(orderId).get(EventField.POSTING_REQUEST_ID))
                    .isEqualTo(expectedPostingId);
        }
    }
}
