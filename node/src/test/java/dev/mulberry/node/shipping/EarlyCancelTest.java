package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.ReferenceSource;
import dev.mulberry.clock.TimeEstimate;
import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.engine.PostingQuota;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.protocol.PostingState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlyCancelTest {
    private static final long RESTING_ORDER_ID = 999_999;
    private static final long WITHDRAWN_ORDER_ID = 1_000_000;
    private final ThreeSites sites = new ThreeSites(1, 16);

    @Test
    void cancelOvertakesEventsWhoseTimestampsAreInTheFuture() {
        long offerId = sites.postOffer(A, 900);
        sites.waitUntilConverged();
        setAllClockOffsets(Duration.ofMinutes(5));
        sites.runLoad(100, 1);
        sites.waitUntilConverged();
        setAllClockOffsets(Duration.ZERO);

        sites.cancelOffer(A, offerId);

        assertThat(sites.waitUntil(() -> !sites.isFillable(B, offerId))).isLessThan(1500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void cancelOvertakesItsOwnPosting(int earlierCancelCount) {
        sites.postOffer(A, 900_000_000);
        sites.runLoad(500, 1);
        sites.network.isolateSite(C);

        long offerId = sites.postOffer(A, 900);
        sites.runLoad(5000, 1);
        for (int index = 0; index < earlierCancelCount; index++) {
            sites.cancelOffer(A, 1_000_000 + index);
        }
        sites.cancelOffer(A, offerId);
        sites.advanceMillis(100);
        sites.network.healLinks();

        sites.waitUntil(() -> findState(C, offerId).isPresent());

        assertThat(findState(C, offerId)).contains(PostingState.CANCEL_PENDING);
    }

    @Test
    void massCancelEndsARemoteOrderAheadOfEventsWhoseTimestampsAreInTheFuture() {
        sites.postOffer(A, 900);
        sites.waitUntilConverged();
        long orderId = sites.placeRestingOrder(B);
        setAllClockOffsets(Duration.ofMinutes(5));
        sites.runLoad(100, 1);
        sites.waitUntilConverged();
        setAllClockOffsets(Duration.ZERO);
        assertThat(sites.isFillable(B, orderId)).isTrue();

        sites.sendMassCancel(A);
        sites.advanceMillis(1500);

        assertThat(sites.isFillable(B, orderId)).isFalse();
    }

    @Test
    void massCancelOvertakesABacklogAndSparesTheOrderThatFollowsItsArrival() {
        sites.postOffer(A, 900_000_000);
        sites.runLoad(500, 1);
        sites.network.isolateSite(C);
        long orderId = sites.placeRestingOrder(C);
        sites.runLoad(5000, 1);
        long backlogEndIndex = sites.getEngine(A).getLastIndex(A);
        sites.sendMassCancel(A);
        sites.advanceMillis(1500);
        long partitionedOrderId = sites.placeRestingOrder(C);
        sites.advanceMillis(100);
        assertThat(sites.isFillable(C, orderId)).isTrue();
        sites.network.healLinks();

        sites.waitUntil(() -> !sites.isFillable(C, orderId) && !sites.isFillable(C, partitionedOrderId));
        long laterOrderId = sites.placeRestingOrder(C);

        assertThat(sites.getEngine(C).getLastIndex(A)).isLessThan(backlogEndIndex);
        sites.waitUntilConverged();
        assertThat(sites.isFillable(C, laterOrderId)).isTrue();
    }

    @Test
    void massCancelWithATombstoneIsRelayedAheadOfBothBacklogs() {
        sites.postOffer(A, 900_000_000);
        sites.runLoad(500, 1);
        sites.network.isolateSite(A);
        sites.network.isolateSite(C);
        sites.placeRestingOrder(C, RESTING_ORDER_ID);
        sites.runLoad(5000, 1);
        long backlogEndIndex = sites.getEngine(A).getLastIndex(A);
        sites.withdrawRequest(A, WITHDRAWN_ORDER_ID);
        sites.sendMassCancel(A);
        sites.advanceMillis(100);
        sites.network.healLinks();
        sites.network.cutLink(A, C);

        sites.waitUntil(() -> !sites.isFillable(C, RESTING_ORDER_ID));

        assertThat(sites.getEngine(B).getLastIndex(A)).isLessThan(backlogEndIndex);
    }

    @Test
    void earlyMassCancelIsProposedOnceHoweverOftenItArrivesBeforeItIsApplied() {
        int destination = Address.ofShard(sites.getShard(B).getNodeContext().getNodeId(), 0);
        List<PendingMassCancel> copies = List.of(PendingMassCancel.createApplied(1, 7, 0, 9));
        for (int site : List.of(A, C, A, C)) {
            new ShippingSender(sites.getShard(site), new ShippingCodecs()).sendEarlyMassCancels(destination, copies);
        }

        sites.advanceMillis(200);

        assertThat(sites.getShard(B).getCounter("shipping_early_cancels")).isOne();
        assertThat(sites.getEngine(B).getShipping().needsEarlyMassCancel(PendingMassCancel.createApplied(1, 6, 0, 9)))
                .as("a lower id of the sender that the message named")
                .isFalse();
    }

    @Test
    void massCancelOfRules5IsNotLoggedAheadOfATombstoneOfItsAccount() {
        sites.rulesVersion = 5;
        long backlogEndIndex = cancelAllBehindABacklog();

        sites.waitUntil(() -> sites.hasAppliedLastMassCancel(C));

        assertThat(sites.getEngine(C).getLastIndex(A)).isGreaterThan(backlogEndIndex);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void massCancelWithATombstoneEndsARemoteOrderAheadOfABacklog(int rulesVersion) {
        sites.rulesVersion = rulesVersion;
        long backlogEndIndex = cancelAllBehindABacklog();

        sites.waitUntil(() -> !sites.isFillable(C, RESTING_ORDER_ID));

        assertThat(sites.getEngine(C).getLastIndex(A)).isLessThan(backlogEndIndex);
    }

    @Test
    void withdrawnRequestDoesNotStartWhileItsTombstoneIsInABacklog() {
        long backlogEndIndex = cancelAllBehindABacklog();
        long importedIndex = sites.getEngine(C).getLastIndex(A);
        sites.waitUntil(() -> sites.getEngine(C).getLastIndex(A) > importedIndex);

        sites.placeRestingOrder(C, WITHDRAWN_ORDER_ID);
        sites.advanceMillis(5);

        assertThat(sites.isFillable(C, WITHDRAWN_ORDER_ID)).isFalse();
        assertThat(sites.getEngine(C).getLastIndex(A)).isLessThan(backlogEndIndex);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelOnDisconnectOvertakesABacklogAndSparesAnOrderThatItsSiteDidNotKnow(boolean isAfterTheHeal) {
        sites.postOffer(A, 900_000_000);
        long knownOrderId = sites.placeRestingOrder(C);
        sites.runLoad(500, 1);
        sites.network.isolateSite(C);
        long unknownOrderId = sites.placeRestingOrder(C);
        sites.runLoad(5000, 1);
        long backlogEndIndex = sites.getEngine(A).getLastIndex(A);
        if (isAfterTheHeal) {
            long importedIndex = sites.getEngine(C).getLastIndex(A);
            sites.network.healLinks();
            sites.waitUntil(() -> sites.getEngine(C).getLastIndex(A) > importedIndex);
        }

        sites.cancelOnDisconnect(A);
        sites.advanceMillis(10);
        sites.network.healLinks();
        sites.waitUntil(() -> !sites.isFillable(C, knownOrderId));

        assertThat(sites.getEngine(C).getLastIndex(A)).isLessThan(backlogEndIndex);
        sites.waitUntilConverged();
        assertThat(sites.isFillable(C, unknownOrderId)).isTrue();
    }

    @Test
    void cancelThatWasSentToAFailedLeaderIsSentToItsSuccessorAtOnce() {
        long offerId = sites.postOffer(A, 900);
        sites.waitUntilConverged();
        setAllClockOffsets(Duration.ofMinutes(5));
        sites.runLoad(100, 1);
        sites.waitUntilConverged();
        setAllClockOffsets(Duration.ZERO);
        sites.sendBuyOrder(A, 1);
        sites.advanceMillis(1500);

        sites.getShard(B).failOver();
        sites.cancelOffer(A, offerId);

        assertThat(sites.waitUntil(() -> !sites.isFillable(B, offerId))).isLessThan(1000);
    }

    @Test
    void massCancelIsSentAheadDuringARescan() {
        sites.postOffer(A, 900);
        setAllClockOffsets(Duration.ofMinutes(5));
        sites.runLoad(100, 1);
        sites.waitUntilConverged();
        setAllClockOffsets(Duration.ZERO);
        for (int index = 0; index < 60_000; index++) {
            sites.cancelOffer(A, 1_000_000 + index);
            if (index % 500 == 0) {
                sites.advanceMillis(10);
            }
        }
        sites.advanceMillis(2000);

        for (int index = 0; index < 20; index++) {
            long orderId = sites.placeRestingOrder(B);
            sites.advanceMillis(20);
            assertThat(sites.isFillable(B, orderId)).isTrue();
            sites.sendMassCancel(A);
            assertThat(sites.waitUntil(() -> !sites.isFillable(B, orderId)))
                    .as("milliseconds until mass cancel %d ends its target", index)
                    .isLessThan(100);
            sites.advanceMillis(1050);
        }
    }

    /** Heals a cut of site c, and returns the last index of site a before its tombstone and its mass cancel. */
    private long cancelAllBehindABacklog() {
        sites.postOffer(A, 900_000_000);
        sites.runLoad(500, 1);
        sites.network.isolateSite(C);
        sites.placeRestingOrder(C, RESTING_ORDER_ID);
        sites.runLoad(5000, 1);
        long backlogEndIndex = sites.getEngine(A).getLastIndex(A);
        sites.withdrawRequest(A, WITHDRAWN_ORDER_ID);
        sites.sendMassCancel(A);
        sites.advanceMillis(100);
        assertThat(sites.isFillable(C, RESTING_ORDER_ID)).isTrue();
        sites.network.healLinks();
        return backlogEndIndex;
    }

    private void setAllClockOffsets(Duration offset) {
        TimeEstimate estimate = new TimeEstimate(sites.getMonotonicNanos(), sites.getWallNanos() + offset.toNanos(), 0);
        for (int site = A; site <= C; site++) {
            sites.getShard(site).setClockOffset(offset);
            sites.getShard(site).getNodeContext().getClockGuard().publishReference(estimate, ReferenceSource.ALL_SITES);
        }
    }

    private Optional<PostingState> findState(int site, long offerId) {
        return sites.getEngine(site).getQueries().getPostingQuotas(0, 0, 10).stream()
                .filter(quota -> quota.requestId() == offerId)
                .map(PostingQuota::state)
                .findAny();
    }
}
