package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.shipping.codec.CancelAcknowledgementDecoder;
import dev.mulberry.node.shipping.codec.EarlyCancelsDecoder;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Site c returns from a cut in which every posting was cancelled. {@code -Dbacklog.cancelCount=1000000} gives the
 * design target, a cut of ten minutes, all in one shard.
 */
class PendingCancelBacklogTest {
    private static final int TARGET_CANCEL_COUNT = 1_000_000;
    private static final int TARGET_CUT_MILLIS = 600_000;
    private static final int POSTINGS_PER_MILLISECOND = 50;
    private static final int POSTINGS_PER_INSTRUMENT = 10;
    private static final int SMALL_CANCEL_COUNT = 10_000;

    /** Requests that wait for two such steps are far from the 100 ms above which a gateway refuses orders. */
    private static final Duration MAX_STEP_DURATION = Duration.ofMillis(20);

    private final ThreeSites sites = new ThreeSites(1, 1);
    private long[] offerIds = {};

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.95})
    void requestsDoNotWaitBehindTheCancelsTheBacklogOrADropCopy(double busyShare) {
        int cancelCount = Integer.getInteger("backlog.cancelCount", 30_000);
        cancelAllDuringCut(cancelCount, (int) ((long) TARGET_CUT_MILLIS * cancelCount / TARGET_CANCEL_COUNT));
        sites.busyShare = busyShare;
        for (int site = A; site <= C; site++) {
            sites.getShard(site).setInputCost(Duration.ofNanos(2000));
            addEndlessReplay(sites.getShard(site));
        }

        sites.network.healLinks();
        int drainMillis = 0;
        while (!sites.getEngine(C).getShipping().isReachable(A)
                || sites.getEngine(A).getQueries().getPendingRequestCount() > 0) {
            sites.runLoad(100, 1);
            drainMillis += 100;
            assertThat(drainMillis).as("milliseconds until the backlog drains").isLessThan(2 * cancelCount);
        }

        for (int site = A; site <= C; site++) {
            assertThat(sites.getShard(site).getMaxStepDuration()).isLessThan(MAX_STEP_DURATION);
        }
        assertThat(sites.getShard(C).getCounter("shipping_early_cancels")).isEqualTo(cancelCount);
        assertThat(countFillableOffers()).isZero();
    }

    @Test
    void backlogWaitsForTheCancels() {
        cancelAllDuringCut(SMALL_CANCEL_COUNT, 3000);
        sites.busyShare = 0.95;
        long importedIndex = sites.getEngine(C).getLastIndex(A);

        sites.network.healLinks();
        sites.waitUntil(() -> sites.getEngine(C).getLastIndex(A) > importedIndex);

        assertThat(countFillableOffers()).isZero();
    }

    @Test
    void acknowledgedCancelsAreSentOnce() {
        cancelAllDuringCut(SMALL_CANCEL_COUNT, 3000);
        AtomicInteger messageCount = new AtomicInteger();
        sites.network.setObserver(message -> messageCount.addAndGet(
                MessageHeaders.getTemplateId(new UnsafeBuffer(message.bytes()), 0) == EarlyCancelsDecoder.TEMPLATE_ID
                        ? 1
                        : 0));
        healWithoutBacklog();
        sites.advanceMillis(3000);
        int firstCount = messageCount.get();

        sites.advanceMillis(15_000);

        assertThat(countFillableOffers()).isZero();
        assertThat(messageCount).hasValue(firstCount);
    }

    @Test
    void lostCancelsAreSentAgain() {
        cancelAllDuringCut(SMALL_CANCEL_COUNT, 3000);
        sites.network.setDropFilter(templateId -> templateId == EarlyCancelsDecoder.TEMPLATE_ID);
        healWithoutBacklog();
        sites.advanceMillis(1000);
        assertThat(countFillableOffers()).isEqualTo(SMALL_CANCEL_COUNT);

        sites.network.setDropFilter(_ -> false);
        sites.advanceMillis(12_000);

        assertThat(countFillableOffers()).isZero();
    }

    @Test
    void senderOfRules5NeedsNoAcknowledgement() {
        sites.rulesVersion = 5;
        cancelAllDuringCut(SMALL_CANCEL_COUNT, 3000);
        sites.network.setDropFilter(templateId -> templateId == CancelAcknowledgementDecoder.TEMPLATE_ID);

        healWithoutBacklog();
        sites.advanceMillis(2000);

        assertThat(countFillableOffers()).isZero();
    }

    @Test
    void newCancelAndMassCancelOvertakeTheScan() {
        long offerId = sites.postOffer(A, getInstrumentId(0), 900);
        cancelAllDuringCut(3 * SMALL_CANCEL_COUNT, 3000);

        sites.busyShare = 0.95;
        sites.network.healLinks();
        sites.advanceMillis(400);

        sites.cancelOffer(A, getInstrumentId(0), offerId);
        assertThat(sites.waitUntil(() -> !sites.isFillable(C, getInstrumentId(0), offerId)))
                .isLessThan(50);

        sites.sendMassCancel(B);
        assertThat(sites.waitUntil(() -> sites.hasAppliedLastMassCancel(C))).isLessThan(50);

        assertThat(countFillableOffers()).isPositive();
    }

    private void healWithoutBacklog() {
        sites.network.cutBulkConnectionTo(C);
        sites.network.healLinks();
    }

    /** Posts at sites a and b, cuts off site c, and cancels the postings evenly over {@code cutMillis}, under load. */
    private void cancelAllDuringCut(int cancelCount, int cutMillis) {
        sites.postOffer(A, 900_000_000);
        offerIds = new long[cancelCount];
        for (int index = 0; index < cancelCount; index++) {
            offerIds[index] = sites.postOffer(index % 2, getInstrumentId(index), 900);
            sites.advanceMillis(index % POSTINGS_PER_MILLISECOND == 0 ? 1 : 0);
        }
        sites.waitUntilConverged();
        sites.network.isolateSite(C);
        int index = 0;
        for (long elapsedMillis = 1; elapsedMillis <= cutMillis; elapsedMillis++) {
            for (; index < elapsedMillis * cancelCount / cutMillis; index++) {
                sites.cancelOffer(index % 2, getInstrumentId(index), offerIds[index]);
            }
            sites.runLoad(1, 1);
        }
        sites.runLoad(100, 1);
        assertThat(sites.getEngine(A).getQueries().getPendingRequestCount()).isEqualTo(cancelCount);
    }

    private long countFillableOffers() {
        return IntStream.range(0, offerIds.length)
                .filter(index -> sites.isFillable(C, getInstrumentId(index), offerIds[index]))
                .count();
    }

    private static int getInstrumentId(int offerIndex) {
        return 1 + offerIndex / POSTINGS_PER_INSTRUMENT;
    }

    /** Adds the jobs of a drop copy that never catches up. */
    private static void addEndlessReplay(FakeShard shard) {
        shard.getBackgroundScheduler().addJob(1, () -> {
            shard.getBackgroundScheduler()
                    .spendRows(BackgroundScheduler.SLICE_NANOS / BackgroundScheduler.NANOS_PER_ROW);
            shard.occupyLoop(BackgroundScheduler.SLICE_NANOS);
            addEndlessReplay(shard);
        });
    }
}
