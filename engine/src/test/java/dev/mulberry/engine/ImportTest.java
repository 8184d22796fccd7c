package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.ImportResult;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.storage.RunningHash;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ImportTest extends ThreeSiteFixture {
    @Test
    void scenario21BatchesThatDependOnEachOtherAreImportedByPrefix() {
        a.offer(1, 9);
        b.offer(2, 9);
        a.importFrom(b);
        b.importFrom(a);

        assertThat(c.importFrom(a)).isEqualTo(ImportResult.BLOCKED);
        assertThat(c.importFrom(b)).isEqualTo(ImportResult.BLOCKED);
        assertThat(c.importFrom(a)).isEqualTo(ImportResult.COMPLETE);
        assertThat(c.importFrom(b)).isEqualTo(ImportResult.COMPLETE);
    }

    @Test
    void batchAfterAGapImportsNothing() {
        a.offer(1, 9);
        a.offer(2, 9);

        assertThat(b.importFrom(a, 0, a.site, 2, 2)).isEqualTo(ImportResult.GAP);
        assertThat(b.appliedEvents).isEmpty();
    }

    @Test
    void logOfARolledBackSiteIsRejected() {
        offerEverywhere(a, 9);
        TestSite rolledBack = new TestSite(a.engine.getSettings());
        rolledBack.offer(2, 9);
        rolledBack.offer(3, 9);

        assertThat(b.importFrom(rolledBack)).isEqualTo(ImportResult.DIVERGED);
    }

    @Test
    void everyBitFlipInTheEventsOfABatchIsRejected() {
        a.offer(1, 9);
        TestSite.LoggedEvent posted = a.getLog(a.site).getFirst();
        int length = posted.event().getLength();

        for (int bit = 0; bit < length * Byte.SIZE; bit++) {
            byte[] bytes = posted.event().getBuffer().byteArray().clone();
            bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            int commandLength = b.commands.writeImport(
                    0, 0, 0, 1, RunningHash.INITIAL, posted.runningHash(), new UnsafeBuffer(bytes), 0, length);
            assertThat(b.commitImport(commandLength)).isEqualTo(ImportResult.CORRUPT);
        }
    }

    @Test
    void eventIsConfirmedAndStableAfterOneRoundTripAndThenTheVenueIsSilent() {
        a.offer(1, 9);
        assertThat(a.engine.getConfirmedIndex(a.site)).isZero();

        venue.advance(TestVenue.ROUND_TRIP_MILLIS);
        assertThat(a.engine.getConfirmedIndex(a.site)).isOne();
        assertThat(c.engine.getFrontier()).isEqualTo(a.findLastAnswer(1).getTimestamp());
        venue.advancePastTimeouts();

        assertThat(a.appliedEvents).hasSize(3);
        assertThat(a.engine.getNextDeadlineNanos()).isEqualTo(ShardEngine.NO_DEADLINE);
    }

    @Test
    void scenario31TimestampsRiseWhenClocksStepBackOrStandStill() {
        a.clockOffsetNanos = 300 * ShardClock.NANOS_PER_MILLI;
        offerAtHomeOnly(a, 90);
        a.restartFromSnapshot();
        a.clockOffsetNanos = -3000 * ShardClock.NANOS_PER_MILLI;
        b.clockOffsetNanos = a.clockOffsetNanos;

        b.buy(2, TimeInForce.FOK, 90);
        a.importFrom(b);
        b.importFrom(a);

        assertThat(b.getLog(a.site))
                .extracting(logged -> logged.event().getTimestamp())
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(b.findEvents(EventType.FILL).getFirst().getTimestamp())
                .isGreaterThan(b.findEvents(EventType.TRANSFER).getFirst().getTimestamp());
    }
}
