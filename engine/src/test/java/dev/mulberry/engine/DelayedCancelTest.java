package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cancels that a site logs long after it accepted them, or hears of before their targets. */
class DelayedCancelTest extends ThreeSiteFixture {
    private static final long CANCEL_ID = 1_000_000;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deferredMassCancelEndsOnlyWhatPrecededItsAcceptance(boolean hasValidClock) {
        venue.setIsolated(c.site, true);
        a.clockOffsetNanos = TimeUnit.MILLISECONDS.toNanos(990);
        a.offer(1, 90);
        deferMassCancel(hasValidClock);
        a.clockOffsetNanos = 0;
        venue.advance(1100);
        a.offer(2, 90);
        venue.advance(10_000);
        c.restartFromSnapshot();

        assertThat(healAndListPostingIds()).containsExactly(2L);
    }

    @Test
    void deferredMassCancelEndsAPostingFromBeforeClocksWereSetBack() {
        a.clockOffsetNanos = TimeUnit.SECONDS.toNanos(300);
        offerEverywhere(a, 90);
        a.clockOffsetNanos = 0;
        deferMassCancel(/* hasValidClock= */ false);
        venue.advance(10_000);

        assertThat(healAndListPostingIds()).isEmpty();
    }

    @Test
    void downtimeCountsIfTheClockWasValidAtTheAcceptance() {
        assertThat(postDuringDowntime(/* hasValidClock= */ true)).containsExactly(2L);
    }

    @Test
    @ExpectedToFail("No valid clock measures the downtime")
    void downtimeCountsIfTheClockWasInvalidAtTheAcceptance() {
        assertThat(postDuringDowntime(/* hasValidClock= */ false)).containsExactly(2L);
    }

    @Test
    @ExpectedToFail("The cut-off site cannot tell this repeat from a new mass cancel")
    void repeatWithoutAgeAtACutOffSiteSparesLaterPostings() {
        venue.setIsolated(c.site, true);
        a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));
        venue.advance(5000);
        c.offer(CANCEL_ID + 1, 90);
        c.commit(c.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));

        assertThat(healAndListPostingIds()).containsExactly(CANCEL_ID + 1);
    }

    @Test
    @ExpectedToFail("Only timestamps order the events of two sites that are cut off from each other")
    void massCancelEndsAnUnseenPostingFromBeforeClocksWereSetBack() {
        venue.setIsolated(c.site, true);
        c.clockOffsetNanos = TimeUnit.MINUTES.toNanos(5);
        c.offer(1, 90);
        c.clockOffsetNanos = 0;
        a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));

        assertThat(healAndListPostingIds()).isEmpty();
    }

    @Test
    void earlierRequestOfTheSessionIsEndedHoweverLateItIsStamped() {
        venue.setIsolated(c.site, true);
        a.commit(a.commands.writeWithdrawal(DEALER, CANCEL_ID, INSTRUMENT, 1, /* atAllSites= */ true));
        a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));
        venue.advance(5000);
        c.offer(1, 90);
        c.offer(2, 90);

        assertThat(healAndListPostingIds()).containsExactly(2L);
    }

    @Test
    @ExpectedToFail("Evicted ids are kept as ranges, so the new id may be a repeat")
    void newMassCancelBetweenEvictedIdsIsAccepted() {
        TestSite site = new TestSite(new EngineSettings(0, 1, 8, 128, 0, 256));
        for (int index = 0; index < 300; index++) {
            site.commit(site.commands.writeMassCancel(DEALER, CANCEL_ID + 2L * index, INSTRUMENT));
        }
        site.offer(1, 90);

        site.commit(site.commands.writeMassCancel(DEALER, CANCEL_ID + 1, INSTRUMENT));

        assertThat(site.refusals).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void earlyCancelStopsAPostingThatIsImportedLater(boolean isHomeLost) {
        b.buy(1, TimeInForce.DAY, 5);
        venue.advancePastTimeouts();
        a.offer(2, 90);
        venue.setIsolated(a.site, true);
        b.commit(b.commands.writeEarlyCancel(DEALER, CANCEL_ID, INSTRUMENT, 2));
        b.restartFromSnapshot();
        b.importFrom(a);
        a.cancel(DEALER, CANCEL_ID, 2);

        if (isHomeLost) {
            retireSite(a, b);
        } else {
            healSite(a);
        }
        venue.advance(6000);

        assertThat(b.findEvents(EventType.FILL)).isEmpty();
        assertThat(c.engine.getPostingCount()).isZero();
        assertThat(c.findEvents(EventType.CANCELLED)).hasSize(1);
    }

    /** Wall time advances by a minute while shard time stands still. */
    private List<Long> postDuringDowntime(boolean hasValidClock) {
        venue.setIsolated(c.site, true);
        deferMassCancel(hasValidClock);
        venue.getSites().forEach(site -> site.clockOffsetNanos = TimeUnit.MINUTES.toNanos(1));
        a.offer(2, 90);
        return healAndListPostingIds();
    }

    private void deferMassCancel(boolean hasValidClock) {
        c.verified = false;
        c.stamping = hasValidClock;
        c.commit(c.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));
        assertThat(c.deferredCancelIds).containsExactly(CANCEL_ID);
    }

    private List<Long> healAndListPostingIds() {
        c.verified = true;
        c.stamping = true;
        healSite(c);
        venue.advance(6000);
        return a.engine.getPostingQuotas(INSTRUMENT, 0, 10).stream()
                .map(PostingQuota::requestId)
                .toList();
    }
}
