package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a mass cancel, a disable and the close cover, and from when. */
class WithdrawalTest extends ThreeSiteFixture {
    private static final long MASS_CANCEL_ID = 1_000_000;
    private static final long HUGE_ID = Long.MAX_VALUE - 10;
    private static final int OTHER_DEALER = 3;

    /** More than one entry sweeps. */
    private static final int LARGE_ROW_COUNT = 5000;

    static List<Named<ToIntFunction<CommandWriter>>> listPostingWithdrawals() {
        return listWithdrawals(DEALER, 1);
    }

    static List<Named<ToIntFunction<CommandWriter>>> listOrderWithdrawals() {
        return listWithdrawals(TRADER, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {INSTRUMENT, ALL_INSTRUMENTS})
    void massCancelCoversAllThatWasLiveWhateverTheIdsAndClocks(int instrumentId) {
        b.clockOffsetNanos = 900_000_000;
        a.offer(HUGE_ID, 90);
        b.offer(HUGE_ID + 1, 90);
        c.commit(c.commands.writeOrder(DEALER, HUGE_ID + 2, INSTRUMENT, Side.BUY, TimeInForce.DAY, 1, 5, 0, 0));
        a.commit(a.commands.writeMassCancel(DEALER, MASS_CANCEL_ID, instrumentId));
        venue.advancePastTimeouts();

        assertLiveCounts(0, 0);
        assertThat(c.findEvents(EventType.CANCELLED))
                .extracting(Event::getRequestId)
                .containsOnly(MASS_CANCEL_ID);
    }

    @Test
    void laterRequestsRunWhateverTheirIds() {
        a.commit(a.commands.writeMassCancel(DEALER, HUGE_ID, ALL_INSTRUMENTS));
        sendMassCancel(a);
        a.offer(1, 90);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);
        b.offer(2, 90);
        advancePastRemoteCancelTimeout();

        assertLiveCounts(2, 0);
    }

    @Test
    void otherInstrumentsAndAccountsAreNotAffected() {
        offerEverywhere(a, 90);
        a.commit(a.commands.writeMassCancel(DEALER, MASS_CANCEL_ID, INSTRUMENT + 1));
        a.commit(a.commands.writeMassCancel(TRADER, MASS_CANCEL_ID, ALL_INSTRUMENTS));
        advancePastRemoteCancelTimeout();

        assertLiveCounts(1, 0);
    }

    @Test
    void healSparesWhatWasPostedLongAfterAMassCancelOfRules5() {
        venue.withRulesVersion(5);
        venue.setIsolated(a.site, true);
        b.offer(1, 90);
        sendMassCancel(a);
        venue.advance(1100);
        b.offer(2, 90);
        healSite(a);
        advancePastRemoteCancelTimeout();

        assertLiveCounts(1, 0);
        assertThat(a.engine.getQueries().isFillable(DEALER, 2, INSTRUMENT)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repeatAtAnotherSiteSparesLaterPostings(boolean firstCopyArrived) {
        sendMassCancel(a);
        if (firstCopyArrived) {
            venue.advancePastTimeouts();
        }
        a.offer(1, 90);
        sendMassCancel(b);
        b.offer(2, 90);
        advancePastRemoteCancelTimeout();

        assertLiveCounts(2, 0);
    }

    @Test
    void repeatAtAPartitionedSiteSparesWhatAThirdSiteAcceptedAfterTheFirstCopy() {
        venue.setIsolated(c.site, true);
        sendMassCancel(a);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);
        b.offer(1, 90);
        sendMassCancel(c);
        healSite(c);
        advancePastRemoteCancelTimeout();

        assertLiveCounts(1, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repeatOfAnyAgeSparesLaterPostings(boolean afterReconnection) {
        TestSite site = TestSite.createSingleSite();
        sendMassCancel(site);
        site.offer(1, 90);
        site.nowNanos += 2 * site.engine.getSettings().requestRetentionNanos();
        site.commit(site.commands.writeMassCancel(DEALER, MASS_CANCEL_ID, ALL_INSTRUMENTS, afterReconnection, 0));

        assertThat(site.buyLocally(2, 1)).isOne();
    }

    /** The other account's mass cancels evict the scope, and in the second case the id too. */
    @ParameterizedTest
    @CsvSource({"5, 0, 200, 0", "5, 0, 1000, 1", "6, 0, 200, 0", "6, 1, 1000, 0"})
    void repeatAfterAnEvictionSparesLaterPostings(
            int rulesVersion, long ageMillis, int otherMassCancelCount, int expectedRefusalCount) {
        TestSite site = new TestSite(new EngineSettings(0, 1, 8, 128, 0, 256));
        site.rulesVersion = rulesVersion;
        site.commit(site.commands.writeMassCancel(DEALER, MASS_CANCEL_ID, INSTRUMENT));
        for (int index = 1; index <= otherMassCancelCount; index++) {
            site.commit(site.commands.writeMassCancel(OTHER_DEALER, index, index));
        }
        site.offer(MASS_CANCEL_ID + 1, 90);
        site.restartFromSnapshot();

        site.commit(site.commands.writeMassCancel(DEALER, MASS_CANCEL_ID, INSTRUMENT, false, ageMillis));
        assertThat(site.buyLocally(HUGE_ID, 1)).isOne();

        site.commit(site.commands.writeMassCancel(DEALER, MASS_CANCEL_ID + 2, INSTRUMENT));
        assertThat(site.buyLocally(HUGE_ID + 1, 1)).isZero();
        assertThat(site.refusals).hasSize(expectedRefusalCount).allMatch(Reason.REQUEST_ID_REUSED::equals);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repeatUnderRules5CoversOnlyWhatTheFirstCopyDid(boolean deferred) {
        venue.withRulesVersion(5);
        venue.setIsolated(c.site, true);
        c.offer(1, 90);
        sendMassCancel(a);
        venue.advance(2000);
        c.offer(2, 90);
        venue.advance(2000);

        c.stamping = !deferred;
        c.commit(c.commands.writeMassCancel(DEALER, MASS_CANCEL_ID, ALL_INSTRUMENTS, true, 4000));
        c.stamping = true;
        c.runDueWork();

        assertThat(c.engine.getQueries().isFillable(DEALER, 1, INSTRUMENT)).isFalse();
        healSite(c);
        advancePastRemoteCancelTimeout();
        assertLiveCounts(1, 0);
    }

    @Test
    void importedCopyOfAnOldMassCancelSparesLaterPostings() {
        venue.setIsolated(c.site, true);
        for (int index = 0; index < 20; index++) {
            a.commit(a.commands.writeMassCancel(DEALER, MASS_CANCEL_ID + index, ALL_INSTRUMENTS));
        }
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);
        a.offer(1, 90);
        b.offer(2, 90);
        sendMassCancel(c);

        healSite(c);
        advancePastRemoteCancelTimeout();

        assertLiveCounts(2, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void repeatOfAMassCancelFromBeforeTheUpgradeSparesLaterPostings(int evictingRequestCount) {
        TestSite site = new TestSite(new EngineSettings(0, 1, 8, 128, 0, 256));
        site.rulesVersion = 3;
        sendMassCancel(site);
        site.rulesVersion = 4;
        for (long requestId = 1; requestId <= evictingRequestCount; requestId++) {
            site.buyLocally(requestId, 1);
        }
        site.offer(MASS_CANCEL_ID + 1, 90);
        site.commit(site.commands.writeMassCancel(DEALER, MASS_CANCEL_ID, ALL_INSTRUMENTS, true, 0));

        assertThat(site.buyLocally(1000, 1)).isOne();
    }

    @ParameterizedTest
    @MethodSource("listPostingWithdrawals")
    void postingsStopFillingBeforeTheSweepReachesThem(ToIntFunction<CommandWriter> withdrawal) {
        TestSite site = TestSite.createSingleSite();
        postOffers(site, LARGE_ROW_COUNT);
        site.commit(withdrawal.applyAsInt(site.commands));
        site.restartFromSnapshot();
        assertThat(site.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, LARGE_ROW_COUNT))
                .extracting(PostingQuota::state)
                .containsOnly(PostingState.CANCEL_PENDING);
        site.buy(HUGE_ID, TimeInForce.FOK, 2);
        site.buy(HUGE_ID + 1, TimeInForce.DAY, 5);
        assertThat(site.engine.getQueries().getPostingCount()).isPositive();
        site.commit(site.commands.writePost(OTHER_DEALER, HUGE_ID + 2, INSTRUMENT, Side.SELL, PRICE, 5, 0, 0));
        site.runDueWork();

        assertThat(site.findEvents(EventType.FILL))
                .extracting(Event::getPostingAccountId)
                .containsExactly(OTHER_DEALER);
        assertThat(site.engine.getQueries().getPostingCount()).isZero();
    }

    @ParameterizedTest
    @MethodSource("listOrderWithdrawals")
    void ordersStopFillingBeforeTheSweepReachesThem(ToIntFunction<CommandWriter> withdrawal) {
        TestSite site = TestSite.createSingleSite();
        for (long requestId = 1; requestId <= LARGE_ROW_COUNT; requestId++) {
            site.buy(requestId, TimeInForce.DAY, 1);
        }
        site.commit(withdrawal.applyAsInt(site.commands));
        site.offer(HUGE_ID, 90);
        assertThat(site.engine.getQueries().getWaitingOrderCount()).isPositive();
        site.runDueWork();

        assertThat(site.findEvents(EventType.FILL)).isEmpty();
        assertThat(site.engine.getQueries().getWaitingOrderCount()).isZero();
    }

    @ParameterizedTest
    @MethodSource("listPostingWithdrawals")
    void postingOfASiteThatIsLostBeforeItLearnsIsCancelled(ToIntFunction<CommandWriter> withdrawal) {
        b.offer(HUGE_ID, 90);
        venue.setIsolated(b.site, true);
        a.stamping = false;
        a.commit(withdrawal.applyAsInt(a.commands));
        a.stamping = true;
        a.runDueWork();
        a.importFrom(b);
        assertThat(a.buyLocally(1, 1)).isZero();
        retireSite(b, a);
        advancePastRemoteCancelTimeout();

        assertThat(c.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void disconnectionStopsOtherSitesBeforeTheSweepAndOutlivesItsSite() {
        postOffers(a, LARGE_ROW_COUNT);
        venue.advancePastTimeouts();
        a.commit(a.commands.writeMassCancel(DEALER, MassCancels.UNSOLICITED, ALL_INSTRUMENTS));
        b.importFrom(a);
        venue.setIsolated(a.site, true);
        assertThat(b.findEvents(EventType.CANCEL_PENDING)).hasSizeLessThan(LARGE_ROW_COUNT);
        b.buy(HUGE_ID, TimeInForce.IOC, 1);
        retireSite(a, b);
        advancePastRemoteCancelTimeout();

        assertThat(b.findEvents(EventType.FILL)).isEmpty();
        assertThat(c.engine.getQueries().getPostingCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void disconnectionCoversExactlyWhatItsSiteKnew(boolean stamping) {
        b.offer(1, 90);
        b.commit(b.commands.writeOrder(DEALER, 2, INSTRUMENT, Side.BUY, TimeInForce.DAY, 1, 5, 0, 0));
        venue.advancePastTimeouts();
        b.offer(3, 90);
        a.stamping = stamping;
        a.commit(a.commands.writeMassCancel(DEALER, MassCancels.UNSOLICITED, ALL_INSTRUMENTS));
        a.importFrom(b);
        a.stamping = true;
        advancePastRemoteCancelTimeout();

        assertLiveCounts(1, 0);
        assertThat(a.engine.getQueries().isFillable(DEALER, 3, INSTRUMENT)).isTrue();
        assertThat(c.findEvents(EventType.ACCOUNT_WITHDRAWN)).hasSize(1);
    }

    @Test
    void survivorsFinishTheSweepOfALostSite() {
        postOffers(a, LARGE_ROW_COUNT);
        venue.advancePastTimeouts();
        sendMassCancel(a);
        b.importFrom(a);
        venue.setIsolated(a.site, true);
        retireSite(a, b);
        assertThat(c.engine.getQueries().getPostingCount()).isPositive();
        assertThat(c.buyLocally(HUGE_ID, 1)).isZero();
        advancePastRemoteCancelTimeout();

        assertThat(c.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void massCancelsOfOneAccountDoNotDelayAnother() {
        TestSite site = TestSite.createSingleSite();
        postOffers(site, LARGE_ROW_COUNT);
        site.commit(site.commands.writePost(OTHER_DEALER, HUGE_ID, INSTRUMENT, Side.SELL, PRICE, 5, 0, 0));
        for (int index = 0; index < 1000; index++) {
            site.commit(site.commands.writeMassCancel(DEALER, MASS_CANCEL_ID + index, INSTRUMENT + 1));
        }
        site.commit(site.commands.writeMassCancel(OTHER_DEALER, HUGE_ID + 1, ALL_INSTRUMENTS));

        assertThat(site.findAnswerTypes(HUGE_ID + 1))
                .containsExactly(EventType.MASS_CANCEL_APPLIED, EventType.CANCELLED);
    }

    @Test
    void unacknowledgedMassCancelOutlivesAnyNumberOfOthers() {
        TestVenue smallVenue = new TestVenue(site -> new EngineSettings(site, 3, 8, 128, 0, 256));
        TestSite site = smallVenue.getSite(0);
        TestSite partitionedSite = smallVenue.getSite(1);
        partitionedSite.offer(HUGE_ID, 90);
        smallVenue.setIsolated(partitionedSite.site, true);
        for (int instrumentId = 0; instrumentId < LARGE_ROW_COUNT; instrumentId++) {
            site.commit(site.commands.writeMassCancel(DEALER, MASS_CANCEL_ID + instrumentId, instrumentId));
        }
        site.importFrom(partitionedSite);

        assertThat(site.findAnswerTypes(MASS_CANCEL_ID + INSTRUMENT))
                .containsExactly(EventType.MASS_CANCEL_APPLIED, EventType.CANCEL_PENDING);
    }

    @Test
    void repeatedWithdrawalThatWasDeferredUnderRulesVersion3SparesLaterPostings() {
        b.rulesVersion = 3;
        sendMassCancel(a);
        offerEverywhere(a, 90);
        b.stamping = false;
        b.commit(b.commands.writeWithdrawal(DEALER, MASS_CANCEL_ID, INSTRUMENT, 2, /* atAllSites= */ true));
        b.stamping = true;
        b.rulesVersion = 4;
        venue.advancePastTimeouts();

        assertLiveCounts(1, 0);
    }

    @Test
    void repeatOfAnOldMassCancelDoesNotHideANewerOne() {
        sendMassCancel(b);
        b.offer(1, 90);
        a.commit(a.commands.writeMassCancel(DEALER, HUGE_ID, ALL_INSTRUMENTS));
        sendMassCancel(a);
        a.importFrom(b);

        assertThat(a.buyLocally(2, 1)).isZero();
    }

    @Test
    void postingIsCoveredAfterManyMassCancelsOfItsScope() {
        b.offer(1, 90);
        for (int index = 0; index < 20; index++) {
            a.commit(a.commands.writeMassCancel(DEALER, MASS_CANCEL_ID + index, ALL_INSTRUMENTS));
        }
        a.importFrom(b);

        assertThat(a.buyLocally(2, 1)).isZero();
    }

    @Test
    void withdrawnRequestNeverRuns() {
        a.commit(a.commands.writeWithdrawal(DEALER, MASS_CANCEL_ID, INSTRUMENT, 1, /* atAllSites= */ false));
        a.commit(a.commands.writeWithdrawal(DEALER, MASS_CANCEL_ID, INSTRUMENT, 2, /* atAllSites= */ true));
        venue.advancePastTimeouts();
        a.offer(1, 90);
        b.offer(2, 90);
        b.offer(3, 90);

        assertThat(a.findLastAnswer(1).getReason()).isEqualTo(Reason.TARGET_CLOSED);
        assertThat(b.findLastAnswer(2).getReason()).isEqualTo(Reason.TARGET_CLOSED);
        assertThat(b.findAnswerTypes(3)).containsExactly(EventType.POSTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void closeExpiresOrdersOnceAndCanCancelPostings(int postingCloseCount) {
        a.offer(1, PRICE + 1, 90, 0);
        b.buy(2, TimeInForce.DAY, 5);
        venue.advancePastTimeouts();
        venue.getSites().forEach(site -> site.commit(site.commands.writeClose(1, postingCloseCount)));
        c.offer(3, PRICE + 1, 90, 0);
        b.buy(4, TimeInForce.DAY, 5);
        b.commit(b.commands.writeClose(1, postingCloseCount));
        advancePastRemoteCancelTimeout();

        assertThat(a.findAnswerTypes(2)).containsExactly(EventType.ORDER_RESTING, EventType.ORDER_EXPIRED);
        assertThat(a.findAnswerTypes(4)).containsExactly(EventType.ORDER_RESTING);
        assertLiveCounts(2 - postingCloseCount, 1);
    }

    @Test
    void replacementSiteRepeatsNoClose() {
        venue.getSites().forEach(site -> site.commit(site.commands.writeClose(1, 1)));
        offerEverywhere(b, 90);
        venue.setIsolated(b.site, true);
        retireSite(b, a);
        TestSite replacement = venue.replaceSite(b.site);
        replacement.commit(replacement.commands.writeClose(1, 1));
        List.of(a, c).forEach(site -> site.commit(site.commands.writeJoinSite(b.site, 1)));
        advancePastRemoteCancelTimeout();
        replacement.offer(2, 90);
        venue.advancePastTimeouts();

        assertLiveCounts(2, 0);
    }

    private static List<Named<ToIntFunction<CommandWriter>>> listWithdrawals(int accountId, int postingCloseCount) {
        return List.of(
                Named.of(
                        "mass cancel",
                        commands -> commands.writeMassCancel(accountId, MASS_CANCEL_ID, ALL_INSTRUMENTS)),
                Named.of("disable", commands -> commands.writeDisableAccount(1, accountId, true)),
                Named.of("close", commands -> commands.writeClose(1, postingCloseCount)));
    }

    private static void postOffers(TestSite site, int postingCount) {
        for (long requestId = 1; requestId <= postingCount; requestId++) {
            site.offer(requestId, 90);
        }
    }

    private static void sendMassCancel(TestSite site) {
        site.commit(site.commands.writeMassCancel(DEALER, MASS_CANCEL_ID, ALL_INSTRUMENTS));
    }

    private void advancePastRemoteCancelTimeout() {
        venue.advance(6000);
    }

    private void assertLiveCounts(int postingCount, int orderCount) {
        assertThat(venue.getSites())
                .extracting(site -> site.engine.getQueries().getPostingCount())
                .containsOnly(postingCount);
        assertThat(venue.getSites().stream()
                        .mapToInt(site -> site.engine.getQueries().getWaitingOrderCount())
                        .sum())
                .isEqualTo(orderCount);
    }
}
