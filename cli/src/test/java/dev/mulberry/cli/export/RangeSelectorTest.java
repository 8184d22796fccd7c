package dev.mulberry.cli.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One shard whose only event, at {@link #EVENT_TIMESTAMP}, becomes stable after some digest queries. */
class RangeSelectorTest {
    private static final long STALLED_FRONTIER = 1_000_000_000;
    private static final long EVENT_TIMESTAMP = 2_000_000_000;
    private static final Cursor END = new Cursor(1, 0, 0);

    private String eventType = "FILL";
    private int stalledQueryCount = Integer.MAX_VALUE;

    @Test
    void failsAndNamesTheFrontierWhileAFillIsNotStable() {
        RangeSelector selector = createSelector(Duration.ZERO);

        assertThatThrownBy(() -> selector.waitUntilStableThrough(EVENT_TIMESTAMP))
                .hasMessageContaining("The frontier of shard 0 is 1970-01-01T00:00:01Z");
        assertThatThrownBy(selector::waitUntilCommittedEventsAreStable).hasMessageContaining("The frontier of shard 0");
        assertThat(selector.findPartialEnds(EVENT_TIMESTAMP))
                .extracting(HistoryDigest::cursor)
                .containsExactly(Cursor.START);
    }

    @Test
    void waitsUntilTheFillIsStable() throws InterruptedException {
        RangeSelector selector = createSelector(Duration.ofMinutes(1));

        stalledQueryCount = 2;
        assertThat(selector.waitUntilStableThrough(EVENT_TIMESTAMP).getFirst().cursor())
                .isEqualTo(END);
        stalledQueryCount = 2;
        assertThat(selector.waitUntilCommittedEventsAreStable().getFirst().cursor())
                .isEqualTo(END);
    }

    @Test
    void doesNotWaitForATrailingAcknowledgement() throws InterruptedException {
        eventType = "IMPORTED";

        assertThat(createSelector(Duration.ZERO)
                        .waitUntilCommittedEventsAreStable()
                        .getFirst()
                        .throughTimestamp())
                .isEqualTo(STALLED_FRONTIER);
    }

    @Test
    void shardWithoutAFrontierHasNoArchivedEvents() {
        RangeSelector.DigestReader digests = (shard, throughTimestamp) -> throughTimestamp > 0
                ? CompletableFuture.failedFuture(new MulberryException(Reason.NOT_CAUGHT_UP, ""))
                : CompletableFuture.completedFuture(new HistoryDigest(shard, 0, Cursor.START, 0, END));

        assertThat(RangeSelector.hasArchivedEvents(digests, 0)).isFalse();
    }

    private RangeSelector createSelector(Duration timeout) {
        HistoryPage.Event event = new HistoryPage.Event(new EventId(0, 0, 1), EVENT_TIMESTAMP, eventType, "{}");
        HistoryPage page = new HistoryPage(List.of(event), END, STALLED_FRONTIER, true);
        return new RangeSelector(this::readDigest, _ -> CompletableFuture.completedFuture(page), 1, timeout);
    }

    private CompletableFuture<HistoryDigest> readDigest(int shard, long throughTimestamp) {
        if (--stalledQueryCount < 0) {
            return CompletableFuture.completedFuture(new HistoryDigest(shard, EVENT_TIMESTAMP, END, 0, END));
        }
        return throughTimestamp > STALLED_FRONTIER
                ? CompletableFuture.failedFuture(new MulberryException(Reason.NOT_CAUGHT_UP, ""))
                : CompletableFuture.completedFuture(new HistoryDigest(shard, STALLED_FRONTIER, Cursor.START, 0, END));
    }
}
