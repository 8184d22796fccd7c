package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.HeapBudget;
import dev.mulberry.protocol.ClientReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site whose heap is small for the backlog of orders with the longest client texts. */
class ImportMemoryTest {
    private static final long HEAP_BYTES = 8 << 20;
    private static final int ORDER_COUNT = 8000;

    private final ThreeSites sites = new ThreeSites(1, 1, HEAP_BYTES);
    private long deliveredBytes;

    @BeforeEach
    void createBacklog() {
        sites.postOffer(A, 900_000_000);
        sites.runLoad(500, 1);
        sites.network.isolateSite(C);
        for (int count = 0; count < ORDER_COUNT; count++) {
            sites.sendBuyOrderWithTexts(A, ClientReference.MAX_TEXT_BYTES);
            sites.advanceMillis(1);
        }
    }

    @Test
    void pausedSiteRequestsNoMoreThanItsQueueHoldsAndThenCatchesUp() {
        long importedIndex = sites.getEngine(C).getLastIndex(A);
        sites.getShard(C).getNodeContext().getDisk().setImportPaused(true);
        sites.network.healLinks();
        sites.advanceMillis(1000);
        sites.network.setObserver(
                message -> deliveredBytes += Address.getSite(message.destination()) == C ? message.bytes().length : 0);
        sites.advanceMillis(5000);
        assertThat(deliveredBytes).as("bytes that were requested again").isLessThan(HEAP_BYTES / 64);

        // Without links, the site imports exactly what its queue holds.
        sites.network.isolateSite(C);
        sites.getShard(C).getNodeContext().getDisk().setImportPaused(false);
        sites.advanceMillis(20_000);
        assertThat(sites.getEngine(C).getLastIndex(A) - importedIndex)
                .isBetween(1L, HEAP_BYTES / 8 / ClientReference.MAX_TEXT_BYTES / 2);

        sites.network.healLinks();
        sites.waitUntil(
                () -> sites.getEngine(C).getLastIndex(A) == sites.getEngine(A).getLastIndex(A));
    }

    @Test
    void endOfALeadershipReturnsTheBorrowedMemory() {
        HeapBudget budget = sites.getShard(C).getNodeContext().getHeapBudget();
        long freeBytes = budget.getFreeImportBytes();
        sites.getShard(C).getNodeContext().getDisk().setImportPaused(true);
        sites.network.healLinks();
        sites.waitUntil(() -> budget.getFreeImportBytes() < freeBytes);

        sites.getShard(C).failOver();

        assertThat(budget.getFreeImportBytes()).isEqualTo(freeBytes);
    }
}
