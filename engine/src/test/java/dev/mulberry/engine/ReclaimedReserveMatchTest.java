package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReclaimedReserveMatchTest extends ThreeSiteFixture {
    /** Enough postings at a worse price for the scan after a retirement to span several entries. */
    private static final int WORSE_POSTING_COUNT = 10_000;

    private static final int STRANDED_POSTING_COUNT = 2000;

    @ParameterizedTest
    @ValueSource(ints = {20, 100})
    void orderTakesABetterPriceOfWhichItsSiteHeldNothingBeforeTheRetirement(int betterPostingCount) {
        c.setPolicy(PolicyKind.FORECAST, 50, 100);
        venue.setIsolated(c.site, true);
        for (int count = 1; count <= betterPostingCount; count++) {
            c.offer(count, PRICE - 1, 400, 0);
        }
        healSite(c);
        for (int count = 1; count <= WORSE_POSTING_COUNT; count++) {
            a.offer(betterPostingCount + count, 30);
        }
        venue.advancePastTimeouts();
        assertThat(a.getQuota(1).shares().get(a.site)).isZero();
        long reclaimedQuantity = betterPostingCount * (a.getQuota(1).reserves().get(c.site) / 2);
        assertThat(reclaimedQuantity).isPositive();
        venue.setIsolated(c.site, true);
        b.commit(b.commands.writeRetireSite(c.site, 0));
        a.importFrom(b);

        a.commit(a.commands.writeOrder(
                TRADER, 1, INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE, reclaimedQuantity, 0, 0));
        venue.advancePastTimeouts();

        assertThat(a.sumFills(1)).isEqualTo(reclaimedQuantity);
        assertThat(a.findEvents(EventType.FILL))
                .extracting(fill -> fill.get(EventField.PRICE))
                .containsOnly(PRICE - 1);
    }

    /** Site 0 is a voter, and site 2 the fenced site, which learns of the fence at the heal. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void ordersThatPassStrandedPostingsCompleteADeferredScan(int siteIndex) {
        TestSite site = venue.getSite(siteIndex);
        TestSite otherHome = site.site == c.site ? a : c;
        c.setPolicy(PolicyKind.NAIVE, 60, 100);
        offerEverywhere(c, 900_000);
        c.setPolicy(PolicyKind.NAIVE, 0, 100);
        venue.setIsolated(otherHome.site, true);
        for (int count = 1; count <= STRANDED_POSTING_COUNT; count++) {
            otherHome.offer(1 + count, PRICE - 1, 400, 0);
        }
        healSite(otherHome);
        venue.getSites().forEach(each -> each.defersScans = true);
        fenceSiteC();
        assertThat(site.engine.hasDueScan()).isTrue();

        for (int requestId = 10_001; requestId <= 10_200; requestId++) {
            site.buyLocally(requestId, 1);
        }
        site.maxEntryRowCount = 0;

        assertThat(site.buyLocally(20_000, 1)).isEqualTo(1);
        assertThat(site.maxEntryRowCount).isLessThan(STRANDED_POSTING_COUNT / 10);
        assertThat(site.findEvents(EventType.FILL)).hasSize(201);
    }

    /** Exchanges the votes without the empty entries in which a site would scan. */
    private void fenceSiteC() {
        a.commit(a.commands.writeFenceVote(c.site));
        b.commit(b.commands.writeFenceVote(c.site));
        for (int round = 0; round < 4; round++) {
            for (TestSite importer : venue.getSites()) {
                venue.getSites().stream()
                        .filter(source -> source.site != importer.site)
                        .forEach(importer::importFrom);
            }
        }
    }
}
