package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.ReferenceSource;
import dev.mulberry.clock.TimeEstimate;
import dev.mulberry.engine.PostingQuota;
import dev.mulberry.protocol.PostingState;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class EarlyCancelTest {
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
    void massCancelOvertakesABacklogAndSparesALaterOrder() {
        sites.postOffer(A, 900_000_000);
        sites.runLoad(500, 1);
        sites.network.isolateSite(C);
        long orderId = sites.placeRestingOrder(C);
        sites.runLoad(5000, 1);
        long backlogEndIndex = sites.getEngine(A).getLastIndex(A);
        sites.sendMassCancel(A);
        sites.advanceMillis(1500);
        long laterOrderId = sites.placeRestingOrder(C);
        sites.advanceMillis(100);
        assertThat(sites.isFillable(C, orderId)).isTrue();
        sites.network.healLinks();

        sites.waitUntil(() -> !sites.isFillable(C, orderId));

        assertThat(sites.getEngine(C).getLastIndex(A)).isLessThan(backlogEndIndex);
        sites.waitUntilConverged();
        assertThat(sites.isFillable(C, laterOrderId)).isTrue();
    }

    @Test
    void massCancelDoesNotOvertakeATombstoneOfItsAccount() {
        assertThat(isTombstoneImportedBeforeTheOrderEnds()).isTrue();
    }

    @Test
    @ExpectedToFail("A tombstone is not sent ahead, so its mass cancel waits for the backlog")
    void massCancelWithATombstoneEndsARemoteOrderAheadOfABacklog() {
        assertThat(isTombstoneImportedBeforeTheOrderEnds()).isFalse();
    }

    private boolean isTombstoneImportedBeforeTheOrderEnds() {
        sites.postOffer(A, 900_000_000);
        sites.runLoad(500, 1);
        sites.network.isolateSite(C);
        long orderId = sites.placeRestingOrder(C);
        sites.runLoad(5000, 1);
        long backlogEndIndex = sites.getEngine(A).getLastIndex(A);
        sites.withdrawRequest(A, 1_000_000);
        sites.sendMassCancel(A);
        sites.advanceMillis(100);
        sites.network.healLinks();
        sites.waitUntil(() -> !sites.isFillable(C, orderId));
        return sites.getEngine(C).getLastIndex(A) > backlogEndIndex;
    }

    private void setAllClockOffsets(Duration offset) {
        TimeEstimate estimate = new TimeEstimate(sites.getMonotonicNanos(), sites.getWallNanos() + offset.toNanos(), 0);
        for (int site = A; site <= C; site++) {
            sites.getShard(site).setClockOffset(offset);
            sites.getShard(site).getNodeContext().getClockGuard().publishReference(estimate, ReferenceSource.ALL_SITES);
        }
    }

    private Optional<PostingState> findState(int site, long offerId) {
        return sites.getEngine(site).getPostingQuotas(0, 0, 10).stream()
                .filter(quota -> quota.requestId() == offerId)
                .map(PostingQuota::state)
                .findAny();
    }
}
