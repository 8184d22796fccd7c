package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PendingRequestsTest {
    private static final int LOCAL_SITE = 0;
    private static final int PEER_SITE = 1;
    private static final int ACCOUNT_ID = 1;
    private static final int INSTRUMENT_ID = 7;
    private static final long TARGET_ID = 1_000_000;
    private static final int CANCEL_COUNT = 4 * WorkBudget.MAX_ROWS_PER_LOOP;

    private final ShardState state = ShardState.createEmpty(EngineSettings.createDefault(LOCAL_SITE, 3));
    private final PendingRequests pending = state.pending();

    @BeforeEach
    void addWaitingTombstones() {
        state.controls().beginEntry(4);
        for (int index = 1; index <= CANCEL_COUNT; index++) {
            pending.add(
                    PendingRequests.KIND_CANCEL,
                    LOCAL_SITE,
                    index,
                    LOCAL_SITE,
                    createEvent(EventType.CANCEL_PENDING, index));
            pending.awaitAcknowledgements(pending.takeQueuedReview(), Sites.toSet(PEER_SITE));
        }
        state.budget().reset(Long.MAX_VALUE);
    }

    @Test
    void noTwoRequestsShareAKey() {
        for (int row = 1; row <= CANCEL_COUNT; row++) {
            assertThat(pending.findNext(row)).isEqualTo(NO_ROW);
            assertThat(pending.getTargetRequestId(row)).isEqualTo(TARGET_ID);
        }
    }

    @Test
    void finalAnswerQueuesOnlyTheNextCancel() {
        for (long requestId = 1; requestId < CANCEL_COUNT; requestId++) {
            answerCancel(requestId);

            assertThat(takeReviewedIds()).containsExactly(requestId + 1);
            assertThat(pending.hasTombstone(ACCOUNT_ID, TARGET_ID, INSTRUMENT_ID))
                    .isTrue();
        }
        answerCancel(CANCEL_COUNT);

        assertThat(pending.hasTombstone(ACCOUNT_ID, TARGET_ID, INSTRUMENT_ID)).isFalse();
        assertThat(state.budget().getSpentRowCount()).isLessThanOrEqualTo(CANCEL_COUNT);
    }

    @Test
    void acknowledgementOfManyRequestsIsSpreadOverSteps() {
        Event imported = new Event().reset(EventType.IMPORTED).set(EventField.getIndexField(LOCAL_SITE), CANCEL_COUNT);
        state.logs().append(PEER_SITE, imported, 0);

        pending.applyAcknowledgement(PEER_SITE);

        assertThat(state.budget().getSpentRowCount()).isEqualTo(WorkBudget.MAX_ROWS_PER_LOOP);
        assertThat(takeReviewedIds()).hasSize(CANCEL_COUNT).isSorted();
    }

    private void answerCancel(long requestId) {
        pending.removeAnswered(PendingRequests.KIND_CANCEL, LOCAL_SITE, createEvent(EventType.CANCELLED, requestId));
    }

    private List<Long> takeReviewedIds() {
        List<Long> requestIds = new ArrayList<>();
        while (pending.hasQueuedReview()) {
            int row = pending.takeQueuedReview();
            if (row != NO_ROW) {
                requestIds.add(pending.getRequestId(row));
            }
        }
        return requestIds;
    }

    private static Event createEvent(EventType type, long requestId) {
        return new Event()
                .reset(type)
                .set(EventField.ACCOUNT_ID, ACCOUNT_ID)
                .set(EventField.REQUEST_ID, requestId)
                .set(EventField.INSTRUMENT_ID, INSTRUMENT_ID)
                .set(EventField.TARGET_REQUEST_ID, TARGET_ID)
                .set(EventField.POSTING_SITE, Event.UNKNOWN_SITE);
    }
}
