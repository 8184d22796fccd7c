package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.DEALER;
import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.engine.TestSite.TRADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A mass cancel ends its session's unanswered post at a partitioned site, although many cancels are waiting for that
 * site.
 */
class WithdrawalLimitTest {
    private static final int MAX_LIVE_ROWS = 256;
    private static final long MASS_CANCEL_ID = 1_000_000;

    private final TestVenue venue = new TestVenue(site -> new EngineSettings(site, 3, 4096, 4096, 0, MAX_LIVE_ROWS));
    private final TestSite a = venue.getSite(0);
    private final TestSite c = venue.getSite(2);

    @Test
    void cancelsOfUnknownTargetsLeaveRoomForAWithdrawal() {
        venue.setIsolated(c.site, true);
        for (int index = 1; index <= MAX_LIVE_ROWS; index++) {
            a.cancel(TRADER, 1000 + index, index);
        }

        assertDelayedPostIsEnded();
    }

    @Test
    void withdrawalBeyondTheLimitIsRefusedUntilThereIsRoom() {
        sendRefusedWithdrawal();

        venue.setIsolated(c.site, false);
        venue.advancePastTimeouts();
        venue.setIsolated(c.site, true);

        assertDelayedPostIsEnded();
    }

    @Test
    void refusedWithdrawalKeepsItsTargetFromRunningAtThatSite() {
        sendRefusedWithdrawal();
        a.commit(a.commands.writeMassCancel(DEALER, MASS_CANCEL_ID, Protocol.ALL_INSTRUMENTS));

        a.offer(1, 90);

        assertThat(a.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, 10)).isEmpty();
    }

    @Test
    void laterMassCancelsAddNoRowForATargetThatIsAlreadyWithdrawn() {
        TestVenue smallVenue = new TestVenue(site -> new EngineSettings(site, 3, 8, 8, 0, MAX_LIVE_ROWS));
        TestSite site = smallVenue.getSite(0);
        smallVenue.setIsolated(2, true);
        for (long massCancelId = MASS_CANCEL_ID; massCancelId < MASS_CANCEL_ID + 10; massCancelId++) {
            for (int targetId = 1; targetId <= 100; targetId++) {
                site.commit(site.commands.writeWithdrawal(
                        TRADER, massCancelId, INSTRUMENT, targetId, /* atAllSites= */ true));
            }
        }

        assertThat(site.refusals).isEmpty();
    }

    @Test
    void laterMassCancelsDoNotCancelAnEvictedTargetAgain() {
        TestVenue smallVenue = new TestVenue(site -> new EngineSettings(site, 3, 8, 8, 0, MAX_LIVE_ROWS));
        TestSite site = smallVenue.getSite(0);
        LongStream.rangeClosed(1, 20).forEach(requestId -> site.buyLocally(requestId, 1));

        for (long massCancelId = MASS_CANCEL_ID; massCancelId < MASS_CANCEL_ID + 10; massCancelId++) {
            site.commit(site.commands.writeWithdrawal(TRADER, massCancelId, INSTRUMENT, 1, /* atAllSites= */ true));
            smallVenue.advance(1000);
            site.restartFromSnapshot();
        }
        site.buy(1, TimeInForce.DAY, 1);

        assertThat(site.findEvents(EventType.CANCEL_PENDING)).hasSize(1);
        assertThat(site.findEvents(EventType.CANCELLED)).hasSize(1);
        assertThat(site.refusals).containsExactly(Reason.OUTCOME_UNKNOWN);
    }

    /** The table of eight requests cannot keep the tombstones, and an unstamped entry logs no pending cancel. */
    @Test
    void shardThatMayNotStampDefersOneWithdrawalPerTarget() {
        int targetCount = 100;
        TestVenue smallVenue = new TestVenue(site -> new EngineSettings(site, 3, 8, 8, 0, MAX_LIVE_ROWS));
        TestSite site = smallVenue.getSite(0);
        smallVenue.setIsolated(2, true);
        site.stamping = false;
        for (long massCancelId = MASS_CANCEL_ID; massCancelId < MASS_CANCEL_ID + 10; massCancelId++) {
            for (int targetId = 1; targetId <= targetCount; targetId++) {
                site.commit(site.commands.writeWithdrawal(
                        DEALER, massCancelId, INSTRUMENT, targetId, /* atAllSites= */ true));
            }
            site.restartFromSnapshot();
        }
        site.cancel(TRADER, /* requestId= */ 2, /* targetRequestId= */ 1);
        site.stamping = true;
        smallVenue.advance(1000);

        assertThat(site.refusals).isEmpty();
        assertThat(site.findEvents(EventType.CANCEL_PENDING))
                .filteredOn(event -> event.getAccountId() == DEALER)
                .extracting(Event::getTargetRequestId)
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(1, targetCount).boxed().toList());
    }

    private void sendRefusedWithdrawal() {
        venue.setIsolated(c.site, true);
        for (int index = 1; index <= 2 * MAX_LIVE_ROWS; index++) {
            a.commit(a.commands.writeWithdrawal(TRADER, MASS_CANCEL_ID, INSTRUMENT, index, /* atAllSites= */ true));
        }
        a.commit(a.commands.writeWithdrawal(DEALER, MASS_CANCEL_ID, INSTRUMENT, 1, /* atAllSites= */ true));
        assertThat(a.refusals).containsExactly(Reason.OVERLOADED);
    }

    private void assertDelayedPostIsEnded() {
        a.commit(a.commands.writeWithdrawal(DEALER, MASS_CANCEL_ID, INSTRUMENT, 1, /* atAllSites= */ true));
        a.commit(a.commands.writeMassCancel(DEALER, MASS_CANCEL_ID, Protocol.ALL_INSTRUMENTS));
        venue.advance(5000);
        c.offer(1, 90);
        venue.setIsolated(c.site, false);
        venue.advance(6000);

        assertThat(a.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, 10)).isEmpty();
    }
}
