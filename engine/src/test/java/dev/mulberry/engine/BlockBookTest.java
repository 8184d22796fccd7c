package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlockBookTest extends ThreeSiteFixture {
    private long lastId = 100;

    @BeforeEach
    void parkTwoOffers() {
        venue.getSites().forEach(site -> site.setPolicy(PolicyKind.FORECAST, 70, 200));
        a.offer(2, 900);
        offerEverywhere(a, 900);
    }

    @Test
    void bookWhoseOrdersAreBlocksKeepsANewPostingWholeWhereTheyArrive() {
        IntStream.range(0, 6).forEach(_ -> sendUnfillableOrder(INSTRUMENT, 600));

        b.offer(3, 900);

        assertThat(b.getQuota(3).shares()).containsExactly(0L, 900L, 0L);
    }

    @Test
    void oneHugeOrderDoesNotMakeABlockBook() {
        IntStream.range(0, 6).forEach(_ -> sendUnfillableOrder(INSTRUMENT, 10));
        sendUnfillableOrder(INSTRUMENT, EngineSettings.MAX_QUANTITY);

        b.offer(3, 900);

        assertThat(b.getQuota(3).shares()).doesNotContain(0L);
    }

    @Test
    void bookWithoutOrdersIsParkedOnlyWhileTheShardsOtherBooksTradeSmallOrders() {
        assertThat(b.getQuota(1).reserves()).containsOnly(210L);

        tradeNewInstruments(100, 600);
        assertThat(b.getQuota(1).reserves()).containsOnly(0L);

        tradeNewInstruments(200, 10);
        assertThat(b.getQuota(1).reserves()).containsOnly(210L);
    }

    private void tradeNewInstruments(int firstInstrumentId, long orderQuantity) {
        for (int instrumentId = firstInstrumentId; instrumentId < firstInstrumentId + 20; instrumentId++) {
            b.commit(b.commands.writePost(DEALER, ++lastId, instrumentId, Side.SELL, PRICE, 900, 0, 0));
            sendUnfillableOrder(instrumentId, orderQuantity);
        }
        venue.advancePastTimeouts();
    }

    private void sendUnfillableOrder(int instrumentId, long quantity) {
        b.commit(b.commands.writeOrder(
                TRADER, ++lastId, instrumentId, Side.BUY, TimeInForce.IOC, PRICE - 1, quantity, 0, 0));
    }
}
