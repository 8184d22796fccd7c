package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.DEALER;
import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.engine.TestSite.TRADER;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import org.junit.jupiter.api.Test;

/** Site b merges a mass cancel and evicts its id from a table of 256, and only then imports the copy of site a. */
class EvictedMassCancelCopyTest {
    private static final long POSTING_ID = 1;
    private static final long CANCEL_ID = 10;
    private static final int BURST_LENGTH = 9;

    private final TestVenue venue =
            new TestVenue(site -> new EngineSettings(site, 3, 8, 1 << 10, 0, 1 << 12)).withRulesVersion(5);
    private final TestSite a = venue.getSite(0);
    private final TestSite b = venue.getSite(1);

    @Test
    void postingThatFollowsTheCopyStaysLive() {
        sendMassCancels(a, DEALER, CANCEL_ID, BURST_LENGTH);
        sendMassCancels(b, DEALER, CANCEL_ID, BURST_LENGTH);
        a.offer(POSTING_ID, 90);
        evictIds();

        importCopies();

        assertThat(b.engine.getQueries().isFillable(DEALER, POSTING_ID, INSTRUMENT))
                .isTrue();
    }

    @Test
    void postingThatPrecedesTheCopyEnds() {
        sendMassCancels(b, DEALER, CANCEL_ID, BURST_LENGTH);
        sendMassCancels(a, DEALER, CANCEL_ID + 1, BURST_LENGTH - 1);
        a.offer(POSTING_ID, 90);
        sendMassCancels(a, DEALER, CANCEL_ID, 1);
        evictIds();

        importCopies();

        assertThat(b.engine.getQueries().isFillable(DEALER, POSTING_ID, INSTRUMENT))
                .isFalse();
    }

    @Test
    void lateCopyEndsNoPostingThatFollowsTheOriginal() {
        venue.setIsolated(a.site, true);
        sendMassCancels(b, DEALER, CANCEL_ID, BURST_LENGTH);
        long acceptanceTimestamp =
                b.findEvents(EventType.MASS_CANCELLED).getFirst().getTimestamp();
        b.offer(POSTING_ID, 90);
        venue.advance(3000);
        sendMassCancels(a, TRADER, 1, 1);
        importCopies();
        evictIds();

        a.commit(a.commands.writeEarlyMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS, acceptanceTimestamp));
        assertThat(a.findEvents(EventType.MASS_CANCELLED).getLast().getRequestId())
                .isEqualTo(CANCEL_ID);
        importCopies();

        assertThat(b.engine.getQueries().isFillable(DEALER, POSTING_ID, INSTRUMENT))
                .isTrue();
    }

    private void evictIds() {
        sendMassCancels(b, TRADER, 100, 300);
        b.restartFromSnapshot();
    }

    private void importCopies() {
        b.importFrom(a);
        b.runDueWork();
    }

    private static void sendMassCancels(TestSite site, int accountId, long firstRequestId, int massCancelCount) {
        for (int index = 0; index < massCancelCount; index++) {
            site.commit(site.commands.writeMassCancel(accountId, firstRequestId + index, ALL_INSTRUMENTS));
        }
    }
}
