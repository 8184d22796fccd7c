package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResumePriorityTest extends ThreeSiteFixture {
    /** Enough postings for the scan after a resume to span several entries. */
    private static final int OTHER_POSTING_COUNT = 5_000;

    @ParameterizedTest
    @ValueSource(ints = {INSTRUMENT, Protocol.ALL_INSTRUMENTS})
    void restingOrderFillsBeforeANewOneAfterAResume(int haltedId) {
        TestSite site = TestSite.createSingleSite();
        for (int count = 0; count < OTHER_POSTING_COUNT; count++) {
            site.commit(site.commands.writePost(DEALER, 100 + count, INSTRUMENT + 1, Side.SELL, PRICE, 30, 0, 0));
        }
        site.offer(1, PRICE + 5, 90, 0);
        site.buy(2, TimeInForce.DAY, 80);
        site.commit(site.commands.writeHalt(1, haltedId, true));
        site.amend(10_000, 1, PRICE, UNCHANGED);
        site.commit(site.commands.writeHalt(2, haltedId, false));
        site.restartFromSnapshot();

        assertThat(site.buyLocally(3, 50)).isEqualTo(10);
        assertThat(site.sumFills(2)).isEqualTo(80);
    }
}
