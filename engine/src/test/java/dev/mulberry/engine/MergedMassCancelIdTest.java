package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Partitioned site b accepts two mass cancels. Site c applies only the second, and then accepts a posting that only the
 * first covers.
 */
class MergedMassCancelIdTest extends Rules5Fixture {
    private static final long COVERING_ID = 100;
    private static final long REPEATED_ID = 101;
    private static final long POSTING_ID = 102;

    @Test
    void cancelHasTheCoveringIdWhileTheRepeatedMassCancelIsRecent() {
        postAndReconnect(/* otherMassCancelCount= */ 7);

        assertThat(findPendingCancelIds()).containsOnly(COVERING_ID);
    }

    @Test
    void postingEndsEverywhereAfterBothMassCancelsAreMerged() {
        postAndReconnect(/* otherMassCancelCount= */ 8);

        assertThat(venue.getSites()).allMatch(site -> site.engine.getQueries().getPostingCount() == 0);
    }

    private void postAndReconnect(int otherMassCancelCount) {
        venue.setIsolated(b.site, true);
        cancelAllAndAdvance(b, COVERING_ID);
        cancelAllAndAdvance(b, REPEATED_ID);
        for (long requestId = 1; requestId <= otherMassCancelCount; requestId++) {
            cancelAllAndAdvance(c, requestId);
        }
        cancelAllAndAdvance(c, REPEATED_ID);
        c.offer(POSTING_ID, 90);
        healSite(b);
    }

    private void cancelAllAndAdvance(TestSite site, long requestId) {
        site.commit(site.commands.writeMassCancel(DEALER, requestId, ALL_INSTRUMENTS));
        venue.advance(TestVenue.TICK_MILLIS);
    }

    private List<Long> findPendingCancelIds() {
        return b.findEvents(EventType.CANCEL_PENDING).stream()
                .map(Event::getRequestId)
                .toList();
    }
}
