package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mass cancels of rules version 5 that a site logs long after it accepted them, or hears of before their targets. */
class DelayedCancelTest extends Rules5Fixture {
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
    void downtimeCountsIfTheClockWasInvalidAtTheAcceptance() {
        c.hasReferenceTime = true;

        assertThat(postDuringDowntime(/* hasValidClock= */ false)).containsExactly(2L);
    }

    @Test
    void repeatWithoutAgeAtAPartitionedSiteSparesLaterPostings() {
        venue.setIsolated(c.site, true);
        a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));
        venue.advance(5000);
        c.offer(CANCEL_ID + 1, 90);
        c.commit(c.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));

        assertThat(healAndListPostingIds()).containsExactly(CANCEL_ID + 1);
    }

    @Test
    void massCancelEndsAnUnseenOrderAfterTimeHasCaughtUpWithItsTimestamp() {
        venue.setIsolated(c.site, true);
        c.clockOffsetNanos = TimeUnit.SECONDS.toNanos(5);
        c.buy(1, TimeInForce.DAY, 5);
        c.clockOffsetNanos = 0;
        a.commit(a.commands.writeMassCancel(TRADER, CANCEL_ID, ALL_INSTRUMENTS));
        venue.advance(8000);
        c.buy(2, TimeInForce.DAY, 5);
        c.restartFromSnapshot();

        healSite(c);

        assertThat(c.findEvents(EventType.ORDER_CANCELLED))
                .singleElement()
                .matches(event -> event.getTargetRequestId() == 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60_000})
    void massCancelThatArrivesBeforeItsSiteNoticesTheSetbackEndsEarlierPostings(int delayMillis) {
        venue.setIsolated(c.site, true);
        venue.advance(5000);
        c.offer(1, 90);
        venue.getSites().forEach(site -> site.clockOffsetNanos = -TimeUnit.SECONDS.toNanos(4));
        c.stamping = false;
        a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));
        venue.advance(delayMillis);
        a.offer(2, 90);
        healSite(c);
        c.restartFromSnapshot();

        c.stamping = true;
        c.offer(3, 90);

        assertThat(healAndListPostingIds()).containsExactlyInAnyOrder(2L, 3L);
    }

    @Test
    void massCancelFromLongBeforeClocksWereSetBackSparesLaterPostings() {
        venue.setIsolated(c.site, true);
        venue.getSites().forEach(site -> site.clockOffsetNanos = TimeUnit.SECONDS.toNanos(3));
        a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));
        venue.advance(8000);
        c.offer(1, 90);
        venue.getSites().forEach(site -> site.clockOffsetNanos = 0);

        assertThat(healAndListPostingIds()).containsExactly(1L);
    }

    @Test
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
    void newMassCancelBetweenEvictedIdsIsAccepted() {
        assertNewIdIsAcceptedAfter(/* massCancelCount= */ 300);
    }

    private static void assertNewIdIsAcceptedAfter(int massCancelCount) {
        TestSite site = new TestSite(new EngineSettings(0, 1, 8, 128, 0, 256));
        site.rulesVersion = 5;
        for (int index = 0; index < massCancelCount; index++) {
            site.commit(site.commands.writeMassCancel(DEALER, CANCEL_ID + 2L * index, INSTRUMENT));
        }
        site.offer(1, 90);

        site.commit(site.commands.writeMassCancel(DEALER, CANCEL_ID + 1, INSTRUMENT));

        assertThat(site.refusals).isEmpty();
    }

    @Test
    void repeatAtALaggingSiteSparesWhatFollowsItsFirstCopyBehindManyOlderMassCancels() {
        venue.setIsolated(c.site, true);
        for (int index = 0; index <= 10; index++) {
            venue.advance(2000);
            a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID + index, ALL_INSTRUMENTS));
        }
        a.offer(1, 90);
        c.commit(c.commands.writeMassCancel(DEALER, CANCEL_ID + 10, ALL_INSTRUMENTS));

        assertThat(healAndListPostingIds()).containsExactly(1L);
    }

    @Test
    void deferralThatBeganUnderEarlierRulesCountsFromTheUpgrade() {
        TestSite site = new TestSite(new EngineSettings(0, 1, 8, 128, 0, 256));
        site.rulesVersion = 4;
        site.verified = false;
        site.commit(site.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));
        site.rulesVersion = 5;
        site.cancel(DEALER, 2, 1);
        site.nowNanos += TimeUnit.SECONDS.toNanos(10);
        site.verified = true;

        site.runDueWork();

        assertThat(site.findEvents(EventType.MASS_CANCELLED).getFirst().get(EventField.AGE_MILLIS))
                .isBetween(9900L, 10_000L);
    }

    @Test
    void earlyMassCancelRunsOnceAndStopsAPostingThatIsImportedLater() {
        venue.setIsolated(a.site, true);
        a.offer(1, 90);
        long timestamp = a.findEvents(EventType.POSTED).getFirst().getTimestamp();

        b.commit(b.commands.writeEarlyMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS, timestamp));
        b.commit(b.commands.writeEarlyMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS, timestamp));
        healSite(a);

        assertThat(b.findEvents(EventType.MASS_CANCELLED)).hasSize(1);
        assertThat(a.engine.getQueries().getPostingCount()).isZero();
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
        return a.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, 10).stream()
                .map(PostingQuota::requestId)
                .toList();
    }
}
