package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site b applies mass cancels ahead of the events of site a. */
class EarlyMassCancelTest extends Rules5Fixture {
    private static final long CANCEL_ID = 1000;
    private static final long LATER_POSTING_ID = 2000;

    @BeforeEach
    void isolateSite() {
        venue.setIsolated(a.site, true);
    }

    @ParameterizedTest
    @CsvSource({"9, 8", "30, 8", "30, 30"})
    void postingThatFollowsABurstOfMassCancelsStaysLive(int massCancelCount, int earlyCopyCount) {
        b.commit(b.commands.writeMassCancel(DEALER, CANCEL_ID - 1, ALL_INSTRUMENTS));
        venue.advance(5000);
        cancelAllAtSiteA(DEALER, massCancelCount);
        a.offer(LATER_POSTING_ID, 90);
        sendAhead(earlyCopyCount);
        b.restartFromSnapshot();

        assertPostingTradesEverywhereAfterTheHeal();
    }

    @Test
    void burstDoesNotHideAMassCancelThatThePostingsSiteLacks() {
        b.commit(b.commands.writeMassCancel(DEALER, CANCEL_ID - 1, ALL_INSTRUMENTS));
        cancelAllAtSiteA(DEALER, 30);
        a.offer(LATER_POSTING_ID, 90);
        sendAhead(30);
        a.stamping = false;

        healSite(a);

        assertThat(b.findEvents(EventType.CANCEL_PENDING))
                .singleElement()
                .matches(event -> event.getTargetRequestId() == LATER_POSTING_ID);
    }

    @Test
    void postingThatFollowsABurstStaysLiveIfItsSessionRepeatsTheBurst() {
        postAndRepeatAtSiteB(30);

        assertPostingTradesEverywhereAfterTheHeal();
    }

    @Test
    void postingStaysLiveIfARepeatedBurstFollowsAnotherMassCancel() {
        b.commit(b.commands.writeMassCancel(DEALER, CANCEL_ID - 1, ALL_INSTRUMENTS));
        postAndRepeatAtSiteB(100);

        assertPostingTradesEverywhereAfterTheHeal();
    }

    @Test
    void postingAtTheThirdSiteStaysLiveAfterARepeatedBurst() {
        venue.setIsolated(a.site, false);
        venue.setIsolated(b.site, true);
        repeatAtSiteB(30);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);
        c.offer(LATER_POSTING_ID, 90);
        venue.setIsolated(b.site, false);

        assertPostingTradesEverywhereAfterTheHeal();
    }

    @Test
    void postingStaysLiveAfterAnUninterruptedSeriesThatAnotherSiteBegan() {
        b.commit(b.commands.writeMassCancel(DEALER, CANCEL_ID - 1, ALL_INSTRUMENTS));
        cancelAllAtSiteA(DEALER, 100);
        a.offer(LATER_POSTING_ID, 90);
        sendAhead(100);

        assertPostingTradesEverywhereAfterTheHeal();
    }

    @Test
    void olderMassCancelsInABacklogDoNotReplaceALaterOne() {
        b.buy(1, TimeInForce.DAY, 5);
        healSite(a);
        for (int index = 1; index <= 8; index++) {
            a.commit(a.commands.writeMassCancel(DEALER, index, ALL_INSTRUMENTS));
        }
        a.offer(9, 90);
        b.clockOffsetNanos = 1_000_000;

        b.commit(b.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));
        venue.advancePastTimeouts();

        assertThat(b.findEvents(EventType.FILL)).isEmpty();
    }

    @Test
    void siteThatCanLogNoEventAppliesTheCopyOnceBeforeItsNextFill() {
        b.buy(1, TimeInForce.DAY, 5);
        cancelAllAtSiteA(TRADER, 1);
        venue.advance(5000);
        b.buy(2, TimeInForce.DAY, 5);
        b.verified = false;
        sendAhead(1);
        b.restartFromSnapshot();
        boolean needsSecondCopy = b.engine
                .getShipping()
                .needsEarlyMassCancel(new PendingMassCancel(TRADER, CANCEL_ID, ALL_INSTRUMENTS, 1));
        venue.advance(2000);

        b.verified = true;
        b.offer(LATER_POSTING_ID, 90);
        venue.advancePastTimeouts();

        assertThat(b.findEvents(EventType.FILL)).map(Event::getRequestId).containsExactly(2L);
        assertThat(needsSecondCopy).isFalse();
    }

    private void cancelAllAtSiteA(int accountId, int massCancelCount) {
        for (int index = 0; index < massCancelCount; index++) {
            a.commit(a.commands.writeMassCancel(accountId, CANCEL_ID + index, ALL_INSTRUMENTS));
            venue.advance(20);
        }
    }

    private void postAndRepeatAtSiteB(int massCancelCount) {
        repeatAtSiteB(massCancelCount);
        a.offer(LATER_POSTING_ID, 90);
    }

    private void repeatAtSiteB(int massCancelCount) {
        for (int index = 0; index < massCancelCount; index++) {
            a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID + index, ALL_INSTRUMENTS));
            b.commit(b.commands.writeMassCancel(DEALER, CANCEL_ID + index, ALL_INSTRUMENTS));
            venue.advance(20);
        }
    }

    /** Sends the last {@code copyCount} mass cancels of site a to site b. */
    private void sendAhead(int copyCount) {
        List<Event> events = a.findEvents(EventType.MASS_CANCELLED);
        for (Event event : events.subList(events.size() - copyCount, events.size())) {
            b.commit(b.commands.writeEarlyMassCancel(
                    event.getAccountId(), event.getRequestId(), ALL_INSTRUMENTS, event.getTimestamp()));
        }
    }

    private void assertPostingTradesEverywhereAfterTheHeal() {
        venue.advance(200);
        healSite(a);
        venue.advance(6000);
        venue.getSites().forEach(site -> site.buy(10 + site.site, TimeInForce.DAY, 5));
        venue.advancePastTimeouts();

        assertThat(a.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, 10))
                .singleElement()
                .matches(quota -> quota.filled() == 15);
    }
}
