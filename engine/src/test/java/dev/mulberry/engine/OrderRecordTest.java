package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.DEALER;
import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.engine.TestSite.TRADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.PassOverCause;
import dev.mulberry.engine.event.Trailer;
import dev.mulberry.engine.event.Trailer.OrderOptions;
import dev.mulberry.engine.event.Trailer.Terms;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each site holds 300 of an offer of 900. */
class OrderRecordTest extends ThreeSiteFixture {
    private static final long BEST = 1_000_000;
    private static final long WORSE = BEST + 15_000;
    private static final long LIMIT = WORSE + 5000;
    private static final long ORDER_ID = 10;
    private static final UnsafeBuffer REFERENCE = new UnsafeBuffer(new byte[] {2, 'i', 'd', 0, 1, 'p'});

    @BeforeEach
    void selectDefaultPolicy() {
        venue.getSites().forEach(site -> site.setPolicy(PolicyKind.FORECAST, 70, 200));
    }

    @Test
    void onlyTheFirstEventHasTheTermsAndEverySiteReadsThem() {
        offerTwoPrices(/* minQuantity= */ 0);

        a.commit(addReference(writeBuy(TimeInForce.DAY, 400, 0, Protocol.NO_PRICE_PROTECTION_BPS)));
        venue.advancePastTimeouts();

        List<Event> fills = c.findEvents(EventType.FILL);
        assertThat(fills)
                .map(Trailer::decode)
                .containsExactly(
                        new Trailer(
                                new Terms(Side.BUY, LIMIT, 400, new OrderOptions(TimeInForce.DAY, 0, 0, 10_000)),
                                0,
                                null,
                                new ClientReference("id", "", "p"),
                                ""),
                        new Trailer(null, BEST, PassOverCause.PROTECTION_OFF, ClientReference.NONE, ""));
    }

    @ParameterizedTest
    @CsvSource({"150,250,WITHIN_BOUND", "0,69,WAIT_TOO_SHORT"})
    void fillStatesWhyItPassedOverABetterPrice(int bps, int waitMillis, PassOverCause expectedCause) {
        offerTwoPrices(/* minQuantity= */ 0);

        a.commit(writeBuy(TimeInForce.IOC, 400, waitMillis, bps));

        assertLastFill(expectedCause);
    }

    @Test
    void minimumQuantityIsTheCauseForASmallOrder() {
        offerTwoPrices(/* minQuantity= */ 50);

        a.commit(writeBuy(TimeInForce.IOC, 49, 250, 0));

        assertLastFill(PassOverCause.MINIMUM_QUANTITY);
    }

    @ParameterizedTest
    @CsvSource({"true,QUOTA_NOT_RECEIVED", "false,SITE_UNREACHABLE"})
    void partitionIsTheCauseOnceItIsDetected(boolean seemsReachable, PassOverCause expectedCause) {
        offerTwoPrices(/* minQuantity= */ 0);
        for (TestSite peer : List.of(b, c)) {
            venue.setCut(a.site, peer.site, true);
            a.setReachable(peer.site, seemsReachable);
        }

        a.commit(writeBuy(TimeInForce.IOC, 400, 250, 0));
        venue.advance(250);

        assertLastFill(expectedCause);
    }

    @Test
    void staticSharesMakeABetterPriceUnobtainable() {
        venue.getSites().forEach(site -> site.setPolicy(PolicyKind.STATIC, 0, 200));
        offerTwoPrices(/* minQuantity= */ 0);

        a.commit(writeBuy(TimeInForce.IOC, 400, 250, 0));

        assertLastFill(PassOverCause.QUOTA_UNOBTAINABLE);
    }

    @Test
    void expiredOrderHasTheBestPriceBeyondItsLimit() {
        offerTwoPrices(/* minQuantity= */ 0);

        a.commit(a.commands.writeOrder(TRADER, ORDER_ID, INSTRUMENT, Side.BUY, TimeInForce.FOK, BEST - 1, 7, 0, 250));

        assertThat(Trailer.decode(a.findLastAnswer(ORDER_ID)))
                .isEqualTo(new Trailer(
                        new Terms(Side.BUY, BEST - 1, 7, new OrderOptions(TimeInForce.FOK, 0, 250, 5)),
                        BEST,
                        null,
                        ClientReference.NONE,
                        ""));
    }

    @Test
    void rejectionsDuringAHaltHaveTheirTerms() {
        a.commit(a.commands.writeHalt(Long.MAX_VALUE, INSTRUMENT, /* halted= */ true));

        a.commit(addReference(writeBuy(TimeInForce.IOC, 400, 250, 5)));
        a.commit(a.commands.writePost(DEALER, 3, INSTRUMENT, Side.SELL, BEST, 900, 0, 0));

        assertThat(a.findEvents(EventType.REJECTED))
                .map(event -> Trailer.decode(event).terms())
                .containsExactly(
                        new Terms(Side.BUY, LIMIT, 400, new OrderOptions(TimeInForce.IOC, 0, 250, 5)),
                        new Terms(Side.SELL, BEST, 900, null));
        assertThat(Trailer.decode(a.findLastAnswer(ORDER_ID)).clientReference().clientOrderId())
                .isEqualTo("id");
    }

    private void offerTwoPrices(long minQuantity) {
        a.offer(1, BEST, 900, minQuantity);
        a.offer(2, WORSE, 9000, 0);
        venue.advancePastTimeouts();
    }

    private int writeBuy(TimeInForce timeInForce, long quantity, int waitMillis, int bps) {
        return a.commands.writeOrder(
                TRADER, ORDER_ID, INSTRUMENT, Side.BUY, timeInForce, LIMIT, quantity, 0, waitMillis, bps);
    }

    private int addReference(int commandLength) {
        return a.commands.appendClientReference(commandLength, REFERENCE, 0, REFERENCE.capacity());
    }

    private void assertLastFill(PassOverCause expectedCause) {
        Event fill = a.findEvents(EventType.FILL).getLast();
        assertThat(fill.get(EventField.PRICE)).isEqualTo(WORSE);
        assertThat(Trailer.decode(fill).bestPrice()).isEqualTo(BEST);
        assertThat(Trailer.decode(fill).passOverCause()).isEqualTo(expectedCause);
    }
}
