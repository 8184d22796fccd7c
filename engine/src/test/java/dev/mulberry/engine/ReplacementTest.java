package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.request.MassCancels;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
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
        long timestamp = placeAndCancelOrder();

        sendMassCancel(venue.getSite(site), massCancelId, instrumentId);
        a.restartFromSnapshot();
        placeReplacement(timestamp);

        assertThat(a.findAnswerTypes(REPLACEMENT_ID)).containsExactly(EventType.REJECTED);
        assertThat(a.findLastAnswer(REPLACEMENT_ID).getReason()).isEqualTo(Reason.TARGET_CLOSED);
    }

    @Test
    void massCancelsThatSpareAnOrderSpareItsReplacement() {
        sendMassCancel(a, 1_000_000, Protocol.ALL_INSTRUMENTS);
        long timestamp = placeAndCancelOrder();

        sendMassCancel(a, 1_000_001, INSTRUMENT + 1);
        placeReplacement(timestamp);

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
    private long placeAndCancelOrder() {
        a.buy(ORIGINAL_ID, TimeInForce.DAY, 10);
        a.cancel(TRADER, CANCEL_ID, ORIGINAL_ID);
        return a.findAnswers(ORIGINAL_ID).getFirst().getTimestamp();
    }

    private void sendMassCancel(TestSite site, long requestId, int instrumentId) {
        site.commit(site.commands.writeMassCancel(TRADER, requestId, instrumentId));
        venue.advancePastTimeouts();
    }

    private void placeReplacement(long replacedTimestamp) {
        int length =
                a.commands.writeOrder(TRADER, REPLACEMENT_ID, INSTRUMENT, Side.BUY, TimeInForce.DAY, PRICE, 10, 0, 0);
        a.commands.setReplacedTimestamp(replacedTimestamp);
        a.commit(length);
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
