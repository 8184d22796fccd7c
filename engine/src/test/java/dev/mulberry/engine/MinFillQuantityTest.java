package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MinFillQuantityTest extends ThreeSiteFixture {
    private static final int MIN_FILL = 1000;

    @BeforeEach
    void setRule() {
        for (TestSite site : venue.getSites()) {
            site.setPolicy(PolicyKind.FORECAST, 70, 200);
            site.commit(site.commands.writeInstrument(0, INSTRUMENT, 0, MIN_FILL, /* delisted= */ false));
        }
    }

    @Test
    void postingIsSplitInMultiples() {
        a.offer(1, 5500);

        assertThat(a.getQuota(1).shares()).containsExactly(2500L, 1000L, 2000L);
    }

    @ParameterizedTest
    @CsvSource({"IOC,1000,1000", "IOC,1500,1500", "IOC,4500,4000", "FOK,4500,0", "FOK,5000,5000", "IOC,5500,5000"})
    void orderFillsOnceAndLeavesNoSmallRemainder(TimeInForce timeInForce, long quantity, long expectedQuantity) {
        offerEverywhere(a, 5000);

        b.buy(2, timeInForce, quantity);
        venue.advancePastTimeouts();

        assertThat(b.sumFills(2)).isEqualTo(expectedQuantity);
        assertThat(b.findEvents(EventType.FILL)).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void isolatedSiteLeavesNoSmallShare() {
        disableParking();
        offerAtHomeOnly(a, 1900);
        venue.setIsolated(a.site, true);

        assertThat(a.buyLocally(2, 1000)).isZero();
        assertThat(a.buyLocally(3, 1900)).isEqualTo(1900);
    }

    @ParameterizedTest
    @CsvSource({"1500", "2500", "1000"})
    void reductionCollectsTheSharesAtTheHome(long total) {
        offerEverywhere(a, 3000);

        a.amend(2, 1, UNCHANGED, total);
        venue.advancePastTimeouts();
        c.buy(3, TimeInForce.FOK, total);
        venue.advancePastTimeouts();

        assertThat(a.findLastAnswer(2).get(EventField.QUANTITY)).isEqualTo(total);
        assertThat(c.findAnswers(3))
                .filteredOn(event -> event.getType() == EventType.FILL)
                .hasSize(1);
    }

    @Test
    void reductionThatWouldLeaveLessIsRejected() {
        disableParking();
        offerEverywhere(a, 3000);
        b.buyLocally(2, 1000);

        a.amend(3, 1, UNCHANGED, 1500);

        assertThat(convergeAndListPostingIds()).containsExactly(1L);
        assertThat(a.findLastAnswer(3).getReason()).isEqualTo(Reason.INVALID_QUANTITY);
        assertThat(a.buyLocally(4, 3000)).isEqualTo(2000);
    }

    @Test
    void frozenReserveWaitsForTheSuccessorOfARetiringHome() {
        offerEverywhere(a, 60_000);
        assertThat(b.getQuota(1).reserves().get(b.site)).isPositive();
        venue.setCut(a.site, b.site, true);
        a.amend(2, 1, UNCHANGED, 42_000);
        venue.advance(TestVenue.ONE_WAY_MILLIS + TestVenue.TICK_MILLIS);
        venue.setIsolated(a.site, true);
        venue.setCut(b.site, c.site, true);

        retireSite(a, b);
        assertThat(b.findAnswerTypes(2)).containsExactly(EventType.REDUCTION_STARTED);
        assertThat(b.engine.getNextDeadlineNanos()).isGreaterThan(b.nowNanos);
        venue.setCut(b.site, c.site, false);
        venue.advancePastTimeouts();

        assertThat(b.findEvents(EventType.AMENDED))
                .extracting(amended -> amended.get(EventField.QUANTITY))
                .containsExactly(42_000L);
    }

    @Test
    void smallIncreaseNeedsAShareAtTheHome() {
        disableParking();
        offerEverywhere(a, 3000);

        a.amend(2, 1, UNCHANGED, 3500);
        assertThat(a.buyLocally(3, 1500)).isEqualTo(1500);
        a.amend(4, 1, UNCHANGED, 4000);
        a.amend(5, 1, UNCHANGED, 4500);

        assertThat(a.findLastAnswer(4).getReason()).isEqualTo(Reason.INVALID_QUANTITY);
        assertThat(a.findAnswerTypes(5)).containsExactly(EventType.AMENDED);
    }

    @Test
    void changedRuleLeavesLivePostingsAsTheyAre() {
        disableParking();
        offerEverywhere(a, 3000);
        a.commit(a.commands.writeInstrument(0, INSTRUMENT, 0, 0, /* delisted= */ false));
        a.offer(2, 3000);
        venue.advancePastTimeouts();

        b.buyLocally(3, 10);

        assertThat(List.of(b.getQuota(1).filled(), b.getQuota(2).filled())).containsExactly(0L, 10L);
    }

    @Test
    void postingBelowTheRuleIsRejected() {
        a.offer(1, 999);

        assertThat(a.findLastAnswer(1).getReason()).isEqualTo(Reason.INVALID_QUANTITY);
    }

    private void disableParking() {
        venue.getSites().forEach(site -> site.setPolicy(PolicyKind.FORECAST, 0, 200));
    }
}
