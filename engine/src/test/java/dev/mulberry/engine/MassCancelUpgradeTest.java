package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.PostingState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites leave rules version 5 at different times, with mass cancels that are under way. */
class MassCancelUpgradeTest extends Rules5Fixture {
    private static final long CANCEL_ID = 1_000_000;

    @Test
    void siteUnderRules5AppliesANewerEventWhenItArrives() {
        venue.setIsolated(c.site, true);
        upgradeSite(a);
        cancelAll(a, CANCEL_ID);
        venue.advance(5000);
        c.offer(1, 90);
        c.importFrom(a);
        c.runDueWork();
        assertThat(c.engine.getQueries().isFillable(DEALER, 1, INSTRUMENT)).isFalse();
        c.offer(2, 90);

        cancelAll(c, CANCEL_ID);

        assertThat(convergeAndListPostingIds()).containsExactly(2L);
        assertThat(a.findEvents(EventType.MASS_CANCELLED)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void massCancelOfRules5KeepsItsTimeLimitAtAnUpgradedSite(boolean isSentAhead) {
        venue.setIsolated(c.site, true);
        upgradeSite(c);
        c.offer(1, 90);
        cancelAll(a, CANCEL_ID);
        venue.advance(5000);
        c.offer(2, 90);

        if (isSentAhead) {
            assertThat(sendAhead(a, c)).hasSize(1);
        }

        assertThat(convergeAndListPostingIds()).containsExactly(2L);
        cancelAll(c, CANCEL_ID);
        assertThat(c.findEvents(EventType.MASS_CANCEL_APPLIED)).isEmpty();
    }

    @Test
    void siteUnderRules5LogsAndRelaysANewerEarlyCopy() {
        offerEverywhere(c, 90);
        venue.setIsolated(a.site, true);
        upgradeSite(a);
        cancelAll(a, CANCEL_ID);

        sendAhead(a, b);
        sendAhead(b, c);

        assertThat(c.engine.getQueries().isFillable(DEALER, 1, INSTRUMENT)).isFalse();
        venue.advance(5000);
        c.offer(2, 90);
        assertThat(convergeAndListPostingIds()).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void copiesOfBothTypesSpareThePostingsThatFollowEither(int firstImportedSite) {
        venue.getSites().forEach(site -> venue.setIsolated(site.site, true));
        upgradeSite(a);
        a.offer(1, 90);
        b.offer(2, 90);
        c.offer(3, 90);
        cancelAll(a, CANCEL_ID);
        cancelAll(b, CANCEL_ID);
        a.offer(4, 90);
        b.offer(5, 90);
        c.importFrom(venue.getSite(firstImportedSite));
        c.offer(6, 90);

        assertThat(convergeAndListPostingIds()).containsExactlyInAnyOrder(4L, 5L, 6L);
        assertThat(c.findEvents(EventType.MASS_CANCEL_APPLIED)).hasSize(1);
        assertThat(c.findEvents(EventType.MASS_CANCELLED)).hasSize(1);
        assertThat(venue.getSites())
                .allSatisfy(site -> assertThat(sendAhead(site, c)).isEmpty());
    }

    @Test
    void postingThatIsHeldAtTheSwitchResumesIfItFollowsTheFirstCopy() {
        holdPosting();
        venue.getSites().forEach(MassCancelUpgradeTest::upgradeSite);
        c.restartFromSnapshot();
        assertThat(c.engine.hasHeldPostings()).isTrue();

        assertThat(convergeAndListPostingIds()).containsExactly(CANCEL_ID + 1);
        assertThat(c.buyLocally(1, 1)).isOne();
        assertThat(venue.getSites()).noneMatch(site -> site.engine.hasHeldPostings());
    }

    @Test
    void newMassCancelEndsAHeldPostingAtOnce() {
        holdPosting();
        upgradeSite(c);

        cancelAll(c, CANCEL_ID + 2);

        assertThat(c.findEvents(EventType.CANCELLED)).map(Event::getRequestId).containsExactly(CANCEL_ID + 2);
        assertThat(convergeAndListPostingIds()).isEmpty();
        assertThat(venue.getSites()).noneMatch(site -> site.engine.hasHeldPostings());
    }

    @Test
    void heldPostingNeverResumesIfTheFirstCopyIsANewerEvent() {
        upgradeSite(a);
        holdPosting();

        assertThat(convergeAndListPostingIds()).isEmpty();
        assertThat(c.findEvents(EventType.RESUMED)).isEmpty();
        assertThat(venue.getSites()).noneMatch(site -> site.engine.hasHeldPostings());
    }

    @Test
    void massCancelThatIsMergedAtTheSwitchStillEndsAnImportedPostingAndRunsOnce() {
        venue.setIsolated(c.site, true);
        c.offer(1, 90);
        for (int index = 0; index < 20; index++) {
            cancelAll(a, CANCEL_ID + index);
        }
        venue.getSites().forEach(MassCancelUpgradeTest::upgradeSite);
        a.offer(2, 90);
        cancelAll(a, CANCEL_ID);

        a.importFrom(c);

        assertThat(a.getQuota(1).state()).isEqualTo(PostingState.CANCEL_PENDING);
        assertThat(convergeAndListPostingIds()).containsExactly(2L);
    }

    @Test
    void clientsCopyOfAMassCancelThatIsAwaitedAtTheSwitchSparesWhatFollowedItsArrival() {
        awaitMassCancelAtSiteB();
        upgradeSite(b);
        venue.advance(2000);
        b.offer(2, 90);

        cancelAll(b, CANCEL_ID);

        assertThat(convergeAndListPostingIds()).containsExactly(2L);
        assertThat(b.findEvents(EventType.MASS_CANCEL_APPLIED)).isEmpty();
    }

    @Test
    void newerCopyEndsTheWaitForAnAwaitedMassCancel() {
        awaitMassCancelAtSiteB();
        upgradeSite(c);
        cancelAll(c, CANCEL_ID);
        b.importFrom(c);

        b.offer(2, 90);

        assertThat(b.refusals).isEmpty();
        assertThat(convergeAndListPostingIds()).containsExactly(2L);
    }

    @Test
    void massCancelThatIsDeferredAtTheSwitchRunsOnceUnderTheRulesOfItsAcceptance() {
        offerEverywhere(a, 90);
        c.verified = false;
        cancelAll(c, CANCEL_ID);
        venue.getSites().forEach(MassCancelUpgradeTest::upgradeSite);
        cancelAll(c, CANCEL_ID);
        venue.advance(5000);
        a.offer(2, 90);
        c.verified = true;

        assertThat(convergeAndListPostingIds()).containsExactly(2L);
        assertThat(a.findEvents(EventType.MASS_CANCELLED)).hasSize(1);
        assertThat(a.findEvents(EventType.MASS_CANCEL_APPLIED)).isEmpty();
    }

    /** Site c gets a repeat without an age, after a posting that follows the first copy at site a. */
    private void holdPosting() {
        venue.setIsolated(c.site, true);
        cancelAll(a, CANCEL_ID);
        venue.advance(5000);
        c.offer(CANCEL_ID + 1, 90);
        cancelAll(c, CANCEL_ID);
        c.runDueWork();
        assertThat(c.getQuota(CANCEL_ID + 1).state()).isNotEqualTo(PostingState.ACTIVE);
        assertThat(c.findEvents(EventType.SUSPENDED)).hasSize(1);
    }

    /** Site b ends its posting for an early copy that it may not log. */
    private void awaitMassCancelAtSiteB() {
        venue.setIsolated(a.site, true);
        b.offer(1, 90);
        cancelAll(a, CANCEL_ID);
        b.commit(b.commands.writeEarlyMassCancel(new PendingMassCancel(
                DEALER, CANCEL_ID, ALL_INSTRUMENTS, a.engine.getLastTimestamp(a.site), /* followsTombstone= */ true)));
        assertThat(b.findEvents(EventType.MASS_CANCELLED)).isEmpty();
    }

    private static void upgradeSite(TestSite site) {
        site.rulesVersion = MassCancels.FIRST_RULES_VERSION;
        site.commit(0);
    }

    private static void cancelAll(TestSite site, long requestId) {
        site.commit(site.commands.writeMassCancel(DEALER, requestId, ALL_INSTRUMENTS));
    }
}
