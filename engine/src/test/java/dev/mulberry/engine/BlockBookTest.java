package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.policy.ForecastFeature;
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
    void bookWithoutOrdersKeepsItsBestPostingWholeOnlyWhileTheShardsOtherBooksTradeBlocks() {
        assertThat(b.getQuota(1).reserves()).containsOnly(210L);

        tradeNewInstruments(100, 600);
        assertThat(b.getQuota(2).shares()).containsExactly(900L, 0L, 0L);
        assertThat(b.getQuota(1).reserves()).containsOnly(210L);

        tradeNewInstruments(200, 10);
        assertThat(b.getQuota(2).reserves().getFirst()).isPositive();
    }

    @Test
    void sitesThatClassifyABookDifferentlyStopMovingItsQuota() {
        c.commit(c.commands.writePolicy(0, PolicyKind.FORECAST, ForecastFeature.BLOCKS.getBit(), 70, 200));
        IntStream.range(0, 6).forEach(_ -> sendUnfillableOrder(INSTRUMENT, 600));
        a.cancel(DEALER, 3, 1);
        a.cancel(DEALER, 4, 2);
        c.offer(5, 900);
        venue.advance(3000);
        int eventCount = a.appliedEvents.size();

        venue.advance(3000);

        assertThat(a.appliedEvents).hasSize(eventCount);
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
