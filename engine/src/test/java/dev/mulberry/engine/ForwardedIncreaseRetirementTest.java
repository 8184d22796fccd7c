package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.site.PriceBand;
import dev.mulberry.protocol.Side;
import java.util.List;
import org.agrona.MutableDirectBuffer;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site c sells an increase that site a forwarded, and is retired before any survivor learns of that. */
class ForwardedIncreaseRetirementTest extends ThreeSiteFixture {
    /** The other survivor is the first to close the log. */
    private TestSite firstVoter = b;

    @ParameterizedTest
    @ValueSource(ints = {EntryWriter.MIN_RULES_VERSION, EntryWriter.MAX_RULES_VERSION})
    void survivorsSellAnIncreaseOnce(int rulesVersion) {
        List.of(a, b, c).forEach(site -> site.rulesVersion = rulesVersion);

        assertThat(sellBeforeAndAfterRetirement()).isEqualTo(1000);
    }

    @Test
    void increaseOfAPostingThatOnlyTheLostHomeHeldIsInDoubt() {
        offerAtHomeOnly(c, 90);

        assertIncreaseIsInDoubt(1000, () -> {});
        assertThat(a.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void increaseBelowTheMinimumFillQuantityIsInDoubt() {
        venue.getSites().forEach(site -> site.commit(site.commands.writeInstrument(0, INSTRUMENT, 1, 100, false)));
        offerEverywhere(c, 200);

        assertIncreaseIsInDoubt(290, () -> {});
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void cancelAwaitsTheIncrease(int cancellingSite) {
        firstVoter = a;
        offerEverywhere(c, 90);

        assertIncreaseIsInDoubt(1000, () -> venue.getSite(cancellingSite).cancel(DEALER, 3, 1));
        assertThat(b.findLastAnswer(3).getType()).isEqualTo(EventType.CANCELLED);
    }

    @Test
    void massCancelAwaitsTheIncrease() {
        offerEverywhere(c, 90);

        assertIncreaseIsInDoubt(1000, () -> b.commit(b.commands.writeMassCancel(DEALER, 3, INSTRUMENT)));
        assertThat(b.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void reportsOfAPostingWithASuspensionTimeoutNeverFall() {
        c.commit(c.commands.writePost(DEALER, 1, INSTRUMENT, Side.SELL, PRICE, 90, 0, 60_000));
        firstVoter = a;
        venue.advancePastTimeouts();

        assertIncreaseIsInDoubt(1000, () -> {});
    }

    @Test
    void increaseOutsideANewBandIsInDoubt() {
        offerEverywhere(c, 90);

        assertIncreaseIsInDoubt(1000, () -> {
            RiskCommandWriter risk = new RiskCommandWriter();
            int length = risk.writePriceBand(0, INSTRUMENT, new PriceBand(2 * PRICE, 1));
            ((MutableDirectBuffer) a.commands.getBuffer()).putBytes(0, risk.getBuffer(), 0, length);
            a.commit(length);
        });
    }

    @Test
    void frozenSharesThatTheLostHomeIssuedAgainAreInDoubtAfterACancel() {
        offerEverywhere(c, 900);
        c.amend(9, 1, UNCHANGED, 100);
        List.of(a, b).forEach(site -> site.importFrom(c));
        List.of(a, b).forEach(c::importFrom);
        a.amend(10, 1, UNCHANGED, 900);
        c.importFrom(a);

        assertSalesAreInDoubt(900, () -> b.cancel(DEALER, 11, 1));
    }

    private void assertIncreaseIsInDoubt(long total, Runnable beforeRetirement) {
        a.amend(2, 1, UNCHANGED, total);
        c.importFrom(a);
        assertSalesAreInDoubt(total, beforeRetirement);
        assertThat(a.findLastAnswer(2).getType()).isEqualTo(EventType.AMENDED);
    }

    private void assertSalesAreInDoubt(long total, Runnable beforeRetirement) {
        long voidQuantity = c.buyLocally(1, total);
        venue.setIsolated(c.site, true);
        beforeRetirement.run();
        venue.advancePastTimeouts();
        retireSite(c, firstVoter);

        for (TestSite site : List.of(a, b)) {
            assertThat(site.findEvents(EventType.IN_DOUBT))
                    .map(event -> event.get(EventField.QUANTITY))
                    .isSortedAccordingTo(Long::compare)
                    .last(InstanceOfAssertFactories.LONG)
                    .isBetween(voidQuantity, total);
            assertThat(site.engine.getQueries().getPendingRequestCount()).isZero();
        }
    }

    private long sellBeforeAndAfterRetirement() {
        offerEverywhere(c, 90);
        a.amend(2, 1, UNCHANGED, 1000);
        c.importFrom(a);
        long voidQuantity = c.buyLocally(1, 1000);
        venue.setIsolated(c.site, true);
        retireSite(c, b);
        return voidQuantity + a.buyLocally(2, 1000) + b.buyLocally(3, 1000);
    }
}
