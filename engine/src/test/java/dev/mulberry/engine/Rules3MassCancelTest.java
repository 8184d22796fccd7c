package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Targets that are still in flight when a mass cancel of rules version 3 is applied, as in the replay of an older log.
 */
class Rules3MassCancelTest extends ThreeSiteFixture {
    private static final long MASS_CANCEL_ID = 10;

    @BeforeEach
    void selectRulesVersion() {
        venue.getSites().forEach(site -> site.rulesVersion = 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {INSTRUMENT, Protocol.ALL_INSTRUMENTS})
    void everySiteRejectsALateTargetButNotALaterRequest(int instrumentId) {
        sendMassCancel(a, DEALER, instrumentId);
        sendMassCancel(a, TRADER, instrumentId);
        venue.advancePastTimeouts();

        a.offer(1, 90);
        b.offer(2, 90);
        c.buy(3, TimeInForce.DAY, 90);
        a.offer(MASS_CANCEL_ID + 1, 90);

        assertThat(a.findLastAnswer(1).getReason()).isEqualTo(Reason.TARGET_CLOSED);
        assertThat(b.findLastAnswer(2).getReason()).isEqualTo(Reason.TARGET_CLOSED);
        assertThat(c.findLastAnswer(3).getReason()).isEqualTo(Reason.TARGET_CLOSED);
        assertThat(a.findAnswerTypes(MASS_CANCEL_ID + 1)).containsExactly(EventType.POSTED);
    }

    @Test
    void otherInstrumentsAndAccountsAreNotAffected() {
        sendMassCancel(a, DEALER, INSTRUMENT + 1);
        sendMassCancel(a, TRADER, Protocol.ALL_INSTRUMENTS);
        a.offer(1, 90);

        assertThat(a.findAnswerTypes(1)).containsExactly(EventType.POSTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void postingOfASiteThatIsLostBeforeItHearsIsCancelled(boolean stampingAtImport) {
        venue.setIsolated(b.site, true);
        b.offer(1, 90);
        sendMassCancel(a, DEALER, Protocol.ALL_INSTRUMENTS);

        a.stamping = stampingAtImport;
        a.importFrom(b);
        a.stamping = true;
        retireSite(b, a);

        assertThat(c.findEvents(EventType.CANCELLED))
                .isNotEmpty()
                .allMatch(event -> event.getRequestId() == MASS_CANCEL_ID);
    }

    /** The table evicts by age with a retention of 0, and otherwise when it is full. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1_000_000_000_000L})
    void postingIsCancelledHoweverLongItsSiteWasPartitioned(long retentionNanos) {
        TestVenue smallVenue = new TestVenue(site -> new EngineSettings(site, 3, 8, 128, retentionNanos, 256));
        smallVenue.getSites().forEach(site -> site.rulesVersion = 3);
        TestSite partitionedSite = smallVenue.getSite(1);
        List<TestSite> otherSites = List.of(smallVenue.getSite(0), smallVenue.getSite(2));
        partitionedSite.offer(1, 90);
        smallVenue.setIsolated(partitionedSite.site, true);
        for (int instrumentId = 0; instrumentId < 20; instrumentId++) {
            sendMassCancel(otherSites.getFirst(), DEALER, instrumentId);
        }
        for (long requestId = 100; requestId < 500; requestId++) {
            for (TestSite site : otherSites) {
                site.buyLocally(requestId, 1);
            }
            smallVenue.advance(20);
        }

        for (TestSite site : otherSites) {
            site.importFrom(partitionedSite);
            assertThat(site.buyLocally(500, 1)).isZero();
        }
    }

    @Test
    void targetNeverRunsAfterTheMassCancelIsEvicted() {
        TestSite site = new TestSite(new EngineSettings(0, 1, 8, 128, 0, 256));
        site.rulesVersion = 3;
        sendMassCancel(site, DEALER, Protocol.ALL_INSTRUMENTS);
        for (long requestId = 100; requestId < 400; requestId++) {
            site.buyLocally(requestId, 1);
        }
        site.offer(1, 90);

        assertThat(site.refusals).containsExactly(Reason.OUTCOME_UNKNOWN);
    }

    @Test
    void massCancelWithTheLargestIdDoesNotBarTheAccount() {
        a.commit(a.commands.writeMassCancel(DEALER, Long.MAX_VALUE - 1, INSTRUMENT));
        a.offer(1, 90);

        assertThat(a.findAnswerTypes(1)).containsExactly(EventType.POSTED);
    }

    @Test
    void entriesOfRulesVersion2StillRunALateTarget() {
        a.rulesVersion = 2;
        sendMassCancel(a, DEALER, INSTRUMENT);
        a.offer(1, 90);

        assertThat(a.findAnswerTypes(1)).containsExactly(EventType.POSTED);
    }

    private static void sendMassCancel(TestSite site, int accountId, int instrumentId) {
        site.commit(site.commands.writeMassCancel(accountId, MASS_CANCEL_ID, instrumentId));
    }
}
