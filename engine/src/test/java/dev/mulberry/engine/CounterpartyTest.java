package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The bank blocks the fund, and the broker does not. */
class CounterpartyTest extends ThreeSiteFixture {
    private static final int BANK = 1;
    private static final int FUND = 2;
    private static final int BROKER = 3;
    private static final int INSURER = 700;
    private static final int BROKER_DEALER = 3;
    private static final int BANK_TRADER = 4;
    private static final int INSURER_TRADER = 5;
    private static final int FIRMLESS_TRADER = 6;
    private static final int ACCOUNT_COUNT = 7;

    private long lastId;

    @BeforeEach
    void defineFirms() {
        for (TestSite site : venue.getSites()) {
            site.commit(site.commands.writeAccountFirms(0, ACCOUNT_COUNT, DEALER, BANK, FUND, BROKER, BANK, INSURER));
        }
        setBankRule(/* blocksByDefault= */ false, FUND);
    }

    @Test
    void onlyTheBlockedFirmAndTheDealersOwnPassOverAPosting() {
        postOffer(DEALER, 99, 300);
        postOffer(BROKER_DEALER, 100, 300);

        assertThat(IntStream.of(TRADER, BANK_TRADER, INSURER_TRADER, FIRMLESS_TRADER)
                        .mapToObj(trader -> listDealers(sendOrder(b, trader, TimeInForce.IOC, 10))))
                .containsExactly(List.of(BROKER_DEALER), List.of(BROKER_DEALER), List.of(DEALER), List.of(DEALER));
        assertThat(b.findEvents(EventType.ORDER_QUEUED)).isEmpty();
    }

    @Test
    void dealerThatBlocksByDefaultTradesOnlyWithItsExceptions() {
        setBankRule(/* blocksByDefault= */ true, INSURER);
        b.restartFromSnapshot();
        postOffer(DEALER, 99, 300);

        assertThat(IntStream.of(TRADER, BANK_TRADER, INSURER_TRADER, FIRMLESS_TRADER)
                        .mapToObj(trader -> b.sumFills(sendOrder(b, trader, TimeInForce.IOC, 10))))
                .containsExactly(0L, 0L, 10L, 0L);
    }

    @Test
    void blockedQuantityIsSoldOutAndIsNotRequested() {
        postOffer(DEALER, 99, 300);
        postOffer(BROKER_DEALER, 100, 30);

        long orderId = sendOrder(b, TRADER, TimeInForce.FOK, 31);

        assertThat(b.findAnswerTypes(orderId)).containsExactly(EventType.ORDER_EXPIRED);
        assertThat(b.findLastAnswer(orderId).getReason()).isEqualTo(Reason.SOLD_OUT);
        assertThat(b.findEvents(EventType.TRANSFER)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"NAIVE", "BATCHED", "FORECAST"})
    void peersSendOnlyQuotaThatTheOrderMayTrade(PolicyKind policy) {
        venue.getSites().forEach(site -> site.setPolicy(policy, 0, 1));
        long blockedId = postOffer(DEALER, 99, 3000);
        postOffer(BROKER_DEALER, 100, 300);
        List<Long> blockedShares = b.getQuota(blockedId).shares();

        long orderId = sendOrder(b, TRADER, TimeInForce.FOK, 300);

        assertThat(b.sumFills(orderId)).isEqualTo(300);
        assertThat(b.getQuota(blockedId).shares()).isEqualTo(blockedShares);
    }

    @Test
    void olderOrderThatPassesOverAPostingDoesNotKeepItFromAnotherSite() {
        postOffer(DEALER, 99, 300);
        postOffer(BROKER_DEALER, 100, 300);

        long olderId = startOrder(b, TRADER, TimeInForce.FOK, 300);
        venue.advance(TestVenue.TICK_MILLIS);
        long youngerId = sendOrder(c, INSURER_TRADER, TimeInForce.FOK, 300);

        assertThat(b.sumFills(olderId)).isEqualTo(300);
        assertThat(b.sumFills(youngerId)).isEqualTo(300);
    }

    @Test
    void restingOrderFillsAtTheUnblockAheadOfALaterOrder() {
        postOffer(DEALER, 100, 30);
        long restingId = sendOrder(b, TRADER, TimeInForce.DAY, 30);
        assertThat(b.findAnswerTypes(restingId)).containsExactly(EventType.ORDER_RESTING);
        assertThat(b.engine.getNextDeadlineNanos()).isGreaterThan(b.nowNanos + 1_000_000_000);

        setBankRule(/* blocksByDefault= */ false);
        sendOrder(b, INSURER_TRADER, TimeInForce.IOC, 10);

        assertThat(b.sumFills(restingId)).isEqualTo(30);
    }

    @Test
    void queuedOrderDoesNotFillAfterABlock() {
        postOffer(DEALER, 100, 300);
        long orderId = startOrder(b, INSURER_TRADER, TimeInForce.FOK, 300);

        setBankRule(/* blocksByDefault= */ false, INSURER);
        venue.advancePastTimeouts();

        assertThat(b.findAnswerTypes(orderId)).containsExactly(EventType.ORDER_QUEUED, EventType.ORDER_EXPIRED);
    }

    @Test
    void bookOmitsBlockedPostings() {
        postOffer(DEALER, 98, 300);
        postOffer(DEALER, 99, 300);
        postOffer(BROKER_DEALER, 99, 30);
        postOffer(BROKER_DEALER, 100, 60);

        assertThat(readOffers(FUND, 1)).containsExactly(new BookLevel(99, 10, 30, 1));
        assertThat(readOffers(FUND, 5)).containsExactly(new BookLevel(99, 10, 30, 1), new BookLevel(100, 20, 60, 1));
        assertThat(readOffers(INSURER, 5)).isEqualTo(b.engine.getQueries().getBookLevels(INSTRUMENT, Side.SELL, 5));
    }

    @Test
    void accountWhoseFirmIsUnknownTradesOnlyOnceItIsKnown() {
        postOffer(ACCOUNT_COUNT, 100, 300);
        sendOrder(b, ACCOUNT_COUNT + 1, TimeInForce.IOC, 10);
        long restingId = sendOrder(b, TRADER, TimeInForce.DAY, 10);
        assertThat(b.refusals).containsExactly(Reason.NOT_CAUGHT_UP);
        assertThat(b.findEvents(EventType.FILL)).isEmpty();

        b.commit(b.commands.writeAccountFirms(0, ACCOUNT_COUNT + 2, ACCOUNT_COUNT, BROKER, FUND));
        b.runDueWork();

        assertThat(b.sumFills(restingId)).isEqualTo(10);
    }

    @Test
    void orderEndsIfBlockedPostingsExceedTheLongestSearch() {
        postOffer(BROKER_DEALER, 100, 300);
        for (int count = 0; count < SearchLimit.LONG_WALK_ROWS; count++) {
            if (count == SearchLimit.LONG_WALK_ROWS - 10) {
                assertThat(a.sumFills(sendOrder(a, TRADER, TimeInForce.IOC, 10)))
                        .isEqualTo(10);
            }
            a.offer(++lastId, 99, 3, 0);
        }

        long orderId = sendOrder(a, TRADER, TimeInForce.IOC, 10);

        assertThat(a.findAnswerTypes(orderId)).containsExactly(EventType.ORDER_EXPIRED);
        assertThat(a.findLastAnswer(orderId).getReason()).isEqualTo(Reason.QUANTITY_LIMIT);
    }

    private void setBankRule(boolean blocksByDefault, int... exceptionFirmIds) {
        BitSet exceptions = new BitSet();
        IntStream.of(exceptionFirmIds).forEach(exceptions::set);
        venue.getSites()
                .forEach(site -> site.commit(site.commands.writeDealerRule(0, BANK, blocksByDefault, exceptions)));
    }

    private long postOffer(int dealer, long price, long quantity) {
        a.commit(a.commands.writePost(dealer, ++lastId, INSTRUMENT, Side.SELL, price, quantity, 0, 0));
        venue.advancePastTimeouts();
        return lastId;
    }

    private long startOrder(TestSite site, int trader, TimeInForce timeInForce, long quantity) {
        site.commit(site.commands.writeOrder(
                trader,
                ++lastId,
                INSTRUMENT,
                Side.BUY,
                timeInForce,
                PRICE,
                quantity,
                0,
                Protocol.DEFAULT_QUOTA_WAIT_MILLIS));
        return lastId;
    }

    private long sendOrder(TestSite site, int trader, TimeInForce timeInForce, long quantity) {
        long orderId = startOrder(site, trader, timeInForce, quantity);
        venue.advancePastTimeouts();
        return orderId;
    }

    private List<Integer> listDealers(long orderId) {
        return b.findAnswers(orderId).stream().map(Event::getPostingAccountId).toList();
    }

    private List<BookLevel> readOffers(int firmId, int depth) {
        return b.engine.getQueries().getPermittedBookLevels(INSTRUMENT, Side.SELL, depth, firmId, _ -> {});
    }
}
