package dev.mulberry.engine;

import static dev.mulberry.engine.CommandWriter.AGE_OF_FIRST_COPY;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A mass cancel ends what each site accepted before it arrived there, and nothing that follows. */
class MassCancelArrivalTest extends ThreeSiteFixture {
    private static final long CANCEL_ID = 1_000_000;
    private static final long SENDER_ID = Long.MAX_VALUE - 5;
    private static final long NO_SENDER = 0;

    /** It remembers 256 mass cancel ids, retains 64 scopes and defers 256 cancels. */
    private static final EngineSettings SMALL_SITE = new EngineSettings(0, 1, 8, 128, 0, 256);

    @ParameterizedTest
    @ValueSource(ints = {-3600, 0, 3600})
    void healEndsWhatAPartitionedSiteAcceptedAndSparesWhatFollowsWhateverItsClock(int offsetSeconds) {
        c.clockOffsetNanos = TimeUnit.SECONDS.toNanos(offsetSeconds);
        venue.setIsolated(c.site, true);
        c.offer(1, 90);
        cancelAll(a, CANCEL_ID, SENDER_ID);
        a.offer(2, 90);
        venue.advance(5000);
        c.clockOffsetNanos = 0;
        c.offer(3, 90);
        placeRestingOrder(c, 4);
        healSite(c);
        c.offer(5, 90);

        assertThat(convergeAndListPostingIds()).containsExactlyInAnyOrder(2L, 5L);
        assertThat(c.engine.getQueries().getWaitingOrderCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 0, 60_000})
    void repeatAtAPartitionedSiteSparesExactlyWhatFollowsItWhateverItsAge(long ageMillis) {
        venue.setIsolated(c.site, true);
        cancelAll(a, CANCEL_ID, SENDER_ID);
        venue.advance(5000);
        c.offer(CANCEL_ID + 1, 90);
        c.commit(c.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS, false, ageMillis, NO_SENDER));
        c.offer(2, 90);
        c.runDueWork();

        assertThat(c.engine.getQueries().isFillable(DEALER, CANCEL_ID + 1, INSTRUMENT))
                .isFalse();
        assertThat(convergeAndListPostingIds()).containsExactly(2L);
        assertThat(a.findEvents(EventType.SUSPENDED)).isEmpty();
    }

    @Test
    void repeatSupersedesTheEarlierMassCancelOfItsSender() {
        repeatLatestMassCancelAndPost(SENDER_ID);

        assertThat(convergeAndListPostingIds()).containsExactly(1L);
    }

    @Test
    void repeatSupersedesTheEarlierMassCancelOfItsSenderAfterACopyWithoutSender() {
        repeatLatestMassCancelAndPost(NO_SENDER);

        assertThat(convergeAndListPostingIds()).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deferredRepeatAddsItsSenderOnce(boolean isFirstCopyLogged) {
        venue.setIsolated(c.site, true);
        cancelAll(a, CANCEL_ID, SENDER_ID);
        cancelAll(a, CANCEL_ID + 1, SENDER_ID);
        c.stamping = isFirstCopyLogged;
        for (long senderId : List.of(NO_SENDER, SENDER_ID, SENDER_ID)) {
            c.commit(c.commands.writeMassCancel(DEALER, CANCEL_ID + 1, ALL_INSTRUMENTS, false, 1, senderId));
            c.stamping = false;
        }
        assertThat(c.engine.getMemory().deferredCancels().getCount()).isEqualTo(isFirstCopyLogged ? 1 : 2);
        c.stamping = true;
        c.offer(1, 90);

        assertThat(convergeAndListPostingIds()).containsExactly(1L);
    }

    @Test
    void importedPostingNeverFillsAfterItsSiteIsLost() {
        venue.setIsolated(c.site, true);
        a.commit(a.commands.writeOrder(TRADER, 1, INSTRUMENT, Side.BUY, TimeInForce.DAY, PRICE, 5, 0, 0));
        cancelAll(a, CANCEL_ID, SENDER_ID);
        venue.advance(5000);
        c.setReachable(a.site, true);
        c.offer(2, 90);
        a.importFrom(c);

        retireSite(c, a);
        venue.advance(6000);

        assertThat(b.findEvents(EventType.POSTED).getFirst().get(EventField.QUANTITY_A))
                .isPositive();
        assertThat(b.findEvents(EventType.FILL)).isEmpty();
        assertThat(b.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void deferredMassCancelTakesEffectWhenItIsLogged() {
        offerEverywhere(a, 90);
        c.stamping = false;
        cancelAll(c, CANCEL_ID, SENDER_ID);
        cancelAll(c, CANCEL_ID, SENDER_ID);
        venue.advance(5000);
        a.offer(2, 90);
        venue.advancePastTimeouts();
        c.restartFromSnapshot();
        c.stamping = true;

        assertThat(c.buyLocally(3, 1)).isZero();
        c.offer(4, 90);

        assertThat(convergeAndListPostingIds()).containsExactly(4L);
        assertThat(c.deferredCancelIds).containsExactly(CANCEL_ID);
        assertThat(a.findEvents(EventType.MASS_CANCEL_APPLIED))
                .map(event -> event.get(EventField.SENDER_ID))
                .containsExactly(SENDER_ID);
    }

    @Test
    void deferredMassCancelIsSentAheadUntilACopyIsImported() {
        offerEverywhere(a, 90);
        c.stamping = false;
        c.cancel(DEALER, 2, 100);
        cancelAll(c, CANCEL_ID, SENDER_ID);
        List<PendingMassCancel> copies = new ArrayList<>();
        c.engine.getShipping().scanDeferredMassCancels(0, Integer.MAX_VALUE, copies);
        assertThat(copies)
                .containsExactly(PendingMassCancel.createApplied(DEALER, CANCEL_ID, ALL_INSTRUMENTS, SENDER_ID));

        a.commit(a.commands.writeEarlyMassCancel(copies.removeFirst()));
        a.offer(3, 90);
        venue.advancePastTimeouts();
        c.engine.getShipping().scanDeferredMassCancels(0, Integer.MAX_VALUE, copies);
        c.stamping = true;

        assertThat(copies).isEmpty();
        assertThat(convergeAndListPostingIds()).containsExactly(3L);
    }

    @Test
    void fullDeferralQueueTakesAMassCancelThatTheLeaderHasAdmitted() {
        TestSite site = new TestSite(SMALL_SITE);
        site.stamping = false;

        for (int index = 0; index <= SMALL_SITE.maxLiveRows(); index++) {
            cancelAll(site, CANCEL_ID + index, NO_SENDER);
        }

        assertThat(site.refusals).isEmpty();
        assertThat(site.deferredCancelIds).hasSize(SMALL_SITE.maxLiveRows() + 1);
    }

    @Test
    void earlyCopyIsRelayedOnceToTheThirdSiteHoweverManyMassCancelsAndTombstonesPrecedeIt() {
        venue.setIsolated(a.site, true);
        c.offer(1, 90);
        a.commit(a.commands.writeWithdrawal(DEALER, CANCEL_ID, INSTRUMENT, 2, /* atAllSites= */ true));
        for (int index = 0; index < 5; index++) {
            cancelAll(a, CANCEL_ID + index, NO_SENDER);
        }

        assertThat(sendAhead(a, b)).hasSize(5);
        assertThat(sendAhead(b, c)).hasSize(5);
        assertThat(sendAhead(a, c)).noneMatch(c.engine.getShipping()::needsEarlyMassCancel);

        assertThat(c.engine.getQueries().isFillable(DEALER, 1, INSTRUMENT)).isFalse();
        assertThat(c.findEvents(EventType.MASS_CANCEL_APPLIED)).hasSize(5);
        c.offer(3, 90);
        assertThat(convergeAndListPostingIds()).containsExactly(3L);
        assertThat(sendAhead(a, c)).isEmpty();
    }

    @Test
    void postingEndsUnderTheIdOfTheOnlyMassCancelThatItsSiteLacked() {
        venue.setIsolated(b.site, true);
        cancelAll(b, CANCEL_ID, NO_SENDER);
        cancelAll(b, CANCEL_ID + 1, NO_SENDER);
        for (long requestId = 1; requestId <= 8; requestId++) {
            cancelAll(c, requestId, SENDER_ID);
        }
        cancelAll(c, CANCEL_ID + 1, NO_SENDER);
        c.offer(100, 90);

        assertThat(convergeAndListPostingIds()).isEmpty();
        assertThat(a.findEvents(EventType.CANCEL_PENDING))
                .map(Event::getRequestId)
                .containsOnly(CANCEL_ID);
    }

    @Test
    void sessionThatRepeatsAnyNumberOfMassCancelsAtALaggingSiteKeepsItsNextPosting() {
        TestVenue smallVenue = createSmallVenue();
        TestSite first = smallVenue.getSite(0);
        TestSite lagging = smallVenue.getSite(1);
        for (int index = 0; index < 1000; index++) {
            cancelAll(first, CANCEL_ID + index, SENDER_ID);
            cancelAll(lagging, CANCEL_ID + index, SENDER_ID);
        }
        lagging.offer(1, 90);

        smallVenue.advance(7000);

        assertThat(smallVenue.getSites())
                .allMatch(site -> site.engine.getQueries().isFillable(DEALER, 1, INSTRUMENT));
    }

    @Test
    void latestMassCancelOfASessionStandsForItsEarlierOnes() {
        venue.setIsolated(c.site, true);
        cancelAll(a, CANCEL_ID, SENDER_ID);
        cancelAll(a, CANCEL_ID + 2, SENDER_ID);
        cancelAll(c, CANCEL_ID + 2, SENDER_ID);
        c.offer(1, 90);

        c.commit(c.commands.writeMassCancel(
                DEALER, CANCEL_ID + 1, ALL_INSTRUMENTS, false, AGE_OF_FIRST_COPY, SENDER_ID));

        assertThat(c.duplicateIndexes).isEmpty();
        assertThat(convergeAndListPostingIds()).containsExactly(1L);
    }

    @Test
    void lowerIdOfAnotherSenderRuns() {
        cancelAll(a, CANCEL_ID + 1, SENDER_ID);
        a.offer(1, 90);

        cancelAll(a, CANCEL_ID, SENDER_ID + 1);

        assertThat(convergeAndListPostingIds()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"9, true", "9, false", "1000, true", "1000, false"})
    void healSparesWhatFollowsTheMassCancelsOfManySendersAtTheirOwnSite(int massCancelCount, boolean hasSender) {
        venue.setIsolated(c.site, true);
        for (int index = 1; index <= massCancelCount; index++) {
            cancelAll(a, CANCEL_ID + index, hasSender ? index : NO_SENDER);
        }
        a.offer(1, 90);

        sendAhead(a, c);
        c.restartFromSnapshot();

        assertThat(convergeAndListPostingIds()).containsExactly(1L);
    }

    /** An older mass cancel arrives in the log, and ends what the site has accepted until then. */
    @ParameterizedTest
    @CsvSource({"64, true", "65, false"})
    void scanSendsAheadTheLast64MassCancelsOfAScope(int senderCount, boolean expectedLive) {
        venue.setIsolated(c.site, true);
        for (int senderId = 1; senderId <= senderCount; senderId++) {
            cancelAll(a, CANCEL_ID + senderId, senderId);
        }

        assertThat(sendAhead(a, c)).hasSize(64).last().returns(CANCEL_ID + senderCount, PendingMassCancel::requestId);
        c.offer(1, 90);

        assertThat(convergeAndListPostingIds().contains(1L)).isEqualTo(expectedLive);
    }

    /** Beyond the shard's slots, the oldest ends a lagging site's postings until that site has imported it. */
    @ParameterizedTest
    @CsvSource({"9, true", "256, true", "257, false"})
    void laggingSiteKeepsItsPostingUntilTheShardRunsOutOfSlots(int senderCount, boolean expectedLive) {
        TestVenue smallVenue = createSmallVenue();
        for (int senderId = 1; senderId <= senderCount; senderId++) {
            cancelAll(smallVenue.getSite(0), CANCEL_ID + senderId, senderId);
            cancelAll(smallVenue.getSite(1), CANCEL_ID + senderId, senderId);
        }
        smallVenue.getSite(1).offer(1, 90);

        smallVenue.advance(7000);

        assertThat(smallVenue.getSites())
                .allMatch(site -> site.engine.getQueries().isFillable(DEALER, 1, INSTRUMENT) == expectedLive);
    }

    @Test
    void massCancelThatLostItsSlotStillEndsAPostingOfASiteThatLacksIt() {
        TestVenue smallVenue = createSmallVenue();
        TestSite first = smallVenue.getSite(0);
        TestSite lagging = smallVenue.getSite(1);
        cancelAll(first, CANCEL_ID, NO_SENDER);
        for (int index = 1; index <= 256; index++) {
            cancelAll(first, CANCEL_ID + index, NO_SENDER);
            cancelAll(lagging, CANCEL_ID + index, NO_SENDER);
        }
        lagging.offer(1, 90);

        first.importFrom(lagging);
        first.runDueWork();

        assertThat(first.getQuota(1).state()).isEqualTo(PostingState.CANCEL_PENDING);
    }

    @ParameterizedTest
    @CsvSource({"-2, true, 0", "-2, false, 1", "-1, true, 1", "500, false, 1"})
    void knownCopyIsADuplicateUnlessItsOwnResendOvertookIt(long ageMillis, boolean hasSender, int expectedCount) {
        cancelAll(b, CANCEL_ID, SENDER_ID);
        venue.advancePastTimeouts();
        a.offer(1, 90);

        a.commit(a.commands.writeMassCancel(
                DEALER, CANCEL_ID, ALL_INSTRUMENTS, false, ageMillis, hasSender ? SENDER_ID : NO_SENDER));

        assertThat(a.duplicateIndexes).hasSize(expectedCount);
        assertThat(convergeAndListPostingIds()).containsExactly(1L);
    }

    @Test
    void senderThatReusesAnIdAtItsOwnSiteIsTold() {
        for (int count = 0; count < 2; count++) {
            a.commit(a.commands.writeMassCancel(
                    DEALER, CANCEL_ID, ALL_INSTRUMENTS, false, AGE_OF_FIRST_COPY, SENDER_ID));
        }

        assertThat(a.duplicateIndexes).hasSize(1);
    }

    @Test
    void newMassCancelBetweenAnyNumberOfEvictedIdsRuns() {
        TestSite site = evictIds(/* massCancelCount= */ 50_000);

        site.commit(
                site.commands.writeMassCancel(DEALER, CANCEL_ID + 1, INSTRUMENT, false, AGE_OF_FIRST_COPY, NO_SENDER));

        assertThat(site.refusals).isEmpty();
        assertThat(site.buyLocally(2, 1)).isZero();
    }

    /** The limit of the remembered ids: only a copy that some site is known to have accepted is ignored. */
    @ParameterizedTest
    @CsvSource({"-1, 0", "1, 1"})
    void resendOfAnEvictedIdRunsAgainButARepeatDoesNot(long ageMillis, long expectedFilledQuantity) {
        TestSite site = evictIds(/* massCancelCount= */ 300);

        site.commit(site.commands.writeMassCancel(DEALER, CANCEL_ID, INSTRUMENT, false, ageMillis, NO_SENDER));

        assertThat(site.refusals).isEmpty();
        assertThat(site.buyLocally(2, 1)).isEqualTo(expectedFilledQuantity);
    }

    @Test
    void earlyCopyOfAnEvictedIdIsIgnored() {
        TestSite site = evictIds(/* massCancelCount= */ 300);

        site.commit(site.commands.writeEarlyMassCancel(
                PendingMassCancel.createApplied(DEALER, CANCEL_ID, INSTRUMENT, NO_SENDER)));

        assertThat(site.buyLocally(2, 1)).isOne();
    }

    @Test
    void evictedScopeLeavesNoSlotToTheScopeThatTakesItsRow() {
        TestSite site = new TestSite(SMALL_SITE);

        for (int instrumentId = 0; instrumentId < 1000; instrumentId++) {
            site.commit(
                    site.commands.writeMassCancel(DEALER, CANCEL_ID - instrumentId, instrumentId, false, 0, SENDER_ID));
        }

        assertThat(site.findEvents(EventType.MASS_CANCEL_APPLIED)).hasSize(1000);
        assertThat(site.engine.getMemory().meter().getAccountRowCount(DEALER))
                .as("two rows for each retained scope")
                .isEqualTo(128);
    }

    @Test
    void finishedScopesOfAllInstrumentsTakeNoRowsAndKeepTheirSenders() {
        TestVenue smallVenue = createSmallVenue();
        TestSite site = smallVenue.getSite(0);
        cancelAll(site, CANCEL_ID, SENDER_ID);
        for (int accountId = 100; accountId < 400; accountId++) {
            site.commit(site.commands.writeMassCancel(accountId, CANCEL_ID, ALL_INSTRUMENTS));
        }
        site.commit(site.commands.writeMassCancel(400, MassCancels.UNSOLICITED, ALL_INSTRUMENTS));
        cancelAll(site, CANCEL_ID + 2, SENDER_ID);
        smallVenue.advance(5000);
        assertThat(smallVenue.getSites())
                .allMatch(each -> each.engine.getMemory().meter().getLiveRowCount() <= 2);
        site.commit(site.commands.writeMassCancel(400, CANCEL_ID, INSTRUMENT));
        smallVenue.advance(5000);
        assertThat(site.engine.getMemory().meter().getAccountRowCount(DEALER)).isZero();

        site.restartFromSnapshot();
        site.offer(1, 90);
        cancelAll(site, CANCEL_ID + 1, SENDER_ID);

        assertThat(site.engine.getQueries().isFillable(DEALER, 1, INSTRUMENT)).isTrue();
    }

    @Test
    void scopesOfAPartitionStayUntilTheHealAndAreThenFreed() {
        TestVenue smallVenue = createSmallVenue();
        TestSite site = smallVenue.getSite(0);
        smallVenue.setIsolated(2, true);
        for (int instrumentId = 0; instrumentId < 200; instrumentId++) {
            site.commit(site.commands.writeMassCancel(DEALER, CANCEL_ID + instrumentId, instrumentId));
        }
        smallVenue.advance(5000);
        assertThat(site.engine.getMemory().meter().getLiveRowCount()).isEqualTo(400);

        smallVenue.setIsolated(2, false);
        smallVenue.advance(5000);
        assertThat(site.engine.getMemory().meter().getLiveRowCount()).isEqualTo(128);
        smallVenue.advance(60_000);
        site.commit(site.commands.writeMassCancel(DEALER, CANCEL_ID + 200, 0));
        smallVenue.advance(5000);
        assertThat(site.engine.getMemory().meter().getLiveRowCount()).isEqualTo(2);
    }

    @Test
    void earlyCopyOutlivesTheSiteThatAcceptedIt() {
        offerEverywhere(c, 90);
        venue.setIsolated(a.site, true);
        cancelAll(a, CANCEL_ID, SENDER_ID);
        sendAhead(a, b);

        retireSite(a, b);

        assertThat(c.findEvents(EventType.CANCELLED)).map(Event::getRequestId).containsOnly(CANCEL_ID);
        assertThat(c.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void replacementEndsItsPredecessorsPostingAndKeepsItsOwn() {
        venue.setIsolated(c.site, true);
        cancelAll(a, CANCEL_ID, SENDER_ID);
        c.offer(1, 90);
        b.importFrom(c);
        retireSite(c, a);
        TestSite replacement = venue.replaceSite(c.site);
        a.commit(a.commands.writeJoinSite(c.site, 1));
        venue.advancePastTimeouts();

        replacement.offer(2, 90);
        cancelAll(replacement, CANCEL_ID, SENDER_ID);

        assertThat(convergeAndListPostingIds()).containsExactly(2L);
    }

    /**
     * Site a accepts two mass cancels of one sender. The partitioned site c gets a copy of the second with
     * {@code firstCopySenderId}, then the sender's own repeat, and then posting 1.
     */
    private void repeatLatestMassCancelAndPost(long firstCopySenderId) {
        venue.setIsolated(c.site, true);
        cancelAll(a, CANCEL_ID, SENDER_ID);
        cancelAll(a, CANCEL_ID + 1, SENDER_ID);
        for (long senderId : List.of(firstCopySenderId, SENDER_ID)) {
            c.commit(c.commands.writeMassCancel(DEALER, CANCEL_ID + 1, ALL_INSTRUMENTS, false, 1, senderId));
        }
        c.offer(1, 90);
        assertThat(c.engine.getQueries().isFillable(DEALER, 1, INSTRUMENT)).isTrue();
    }

    /** Returns three sites like {@link #SMALL_SITE}. */
    private static TestVenue createSmallVenue() {
        return new TestVenue(site -> new EngineSettings(site, 3, 8, 128, 0, 256));
    }

    /** Returns a site that has applied the even ids from {@link #CANCEL_ID}, and then accepted a posting. */
    private static TestSite evictIds(int massCancelCount) {
        TestSite site = new TestSite(SMALL_SITE);
        for (int index = 0; index < massCancelCount; index++) {
            site.commit(site.commands.writeMassCancel(DEALER, CANCEL_ID + 2L * index, INSTRUMENT));
        }
        site.offer(1, 90);
        return site;
    }

    private static void cancelAll(TestSite site, long requestId, long senderId) {
        site.commit(site.commands.writeMassCancel(DEALER, requestId, ALL_INSTRUMENTS, false, 0, senderId));
    }

    private static void placeRestingOrder(TestSite site, long requestId) {
        site.commit(site.commands.writeOrder(DEALER, requestId, INSTRUMENT, Side.BUY, TimeInForce.DAY, 1, 5, 0, 0));
        assertThat(site.engine.getQueries().isFillable(DEALER, requestId, INSTRUMENT))
                .isTrue();
    }
}
