package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Order;
import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The deadline rules fire 1 ms beyond what the manual allows, at a clock whose readings events round down. */
class DeadlineCheckerTest {
    private static final int DEALER = 1;
    private static final int TRADER = 2;
    private static final int SUSPEND_AFTER_MILLIS = 500;
    private static final Order ORDER = Order.buy(1, new Instrument(0, "BOND", 0), 100, 50);
    private static final long START_NANOS = TimeUnit.HOURS.toNanos(1) + 12_345;
    private static final long CLOCK_OFFSET_NANOS = TimeUnit.MILLISECONDS.toNanos(-300);

    private final DeadlineChecker checker = new DeadlineChecker();
    private final long[] lastIndexes = new long[2];

    @ParameterizedTest
    @CsvSource({"32, 100", "33, 1100"})
    void fillAfterTheQuotaWaitIsCaught(int postingCount, int maxDelayMillis) {
        IntStream.rangeClosed(1, postingCount)
                .forEach(id -> commitEvent(0, createEvent(EventType.POSTED, DEALER, id), 0));
        checker.recordRequest(new TrackedRequest<>(ORDER, TRADER, 0, _ -> false));
        commitEvent(0, createEvent(EventType.ORDER_QUEUED, TRADER, ORDER.requestId()), 0);

        commitEvent(0, createFill(), ORDER.quotaWaitMillis() + maxDelayMillis);
        assertThatThrownBy(() -> commitEvent(0, createFill(), ORDER.quotaWaitMillis() + maxDelayMillis + 1))
                .hasMessageContaining("after its quota wait");
    }

    @Test
    void fillAfterTheSuspensionTimeoutIsCaught() {
        Event posted = createEvent(EventType.POSTED, DEALER, 1);
        commitEvent(0, posted.set(EventField.SUSPEND_AFTER_MILLIS, SUSPEND_AFTER_MILLIS), 0);
        commitEvent(0, new Event().reset(EventType.FRONTIER_MARKER), 0);

        commitEvent(1, createFill(), SUSPEND_AFTER_MILLIS + 100);
        assertThatThrownBy(() -> commitEvent(1, createFill(), SUSPEND_AFTER_MILLIS + 101))
                .hasMessageContaining("follows its suspension timeout");
    }

    @ParameterizedTest
    @CsvSource({"1000, true", "1001, false"})
    void startAfterTheExpiryIsCaught(int delayMillis, boolean valid) {
        checker.recordExpiry(new RequestKey(DEALER, 1), START_NANOS);

        assertThat(catchThrowable(() -> commitEvent(0, createEvent(EventType.POSTED, DEALER, 1), delayMillis)) == null)
                .isEqualTo(valid);
    }

    @Test
    void falseExpiryIsCaught() {
        Event rejected =
                createEvent(EventType.REJECTED, DEALER, 1).set(EventField.REASON, Reason.REQUEST_EXPIRED.value());
        assertThatThrownBy(() -> commitEvent(0, rejected, 0)).hasMessageContaining("without an expiry");

        checker.recordExpiry(new RequestKey(DEALER, 1), START_NANOS + TimeUnit.MILLISECONDS.toNanos(1001));
        assertThatThrownBy(() -> commitEvent(0, rejected, 0)).hasMessageContaining("before its expiry");
        commitEvent(0, rejected, 1);
    }

    @Test
    void fillWithoutARecordedWallReadingIsCaught() {
        CommittedEvent fill = new CommittedEvent(new EventId(0, 0, 1), 0, createFill());

        assertThatThrownBy(() -> checker.checkCommit(fill, EntryWriter.MAX_RULES_VERSION, _ -> 0, START_NANOS))
                .hasMessageContaining("no leader has read");
    }

    /** The committing site has the first event of each log. */
    private void commitEvent(int site, Event event, long elapsedMillis) {
        long trueNanos = START_NANOS + TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
        long wallNanos = trueNanos + CLOCK_OFFSET_NANOS;
        checker.recordWallReading(0, site, wallNanos, trueNanos);
        event.setTime(HybridTimestamp.getPhysicalNanos(wallNanos), HybridTimestamp.getPhysicalNanos(wallNanos));
        CommittedEvent committed = new CommittedEvent(new EventId(0, site, ++lastIndexes[site]), 0, event);
        checker.checkCommit(committed, EntryWriter.MAX_RULES_VERSION, _ -> 1, trueNanos);
    }

    private static Event createFill() {
        return createEvent(EventType.FILL, TRADER, ORDER.requestId())
                .set(EventField.POSTING_ACCOUNT_ID, DEALER)
                .set(EventField.POSTING_REQUEST_ID, 1);
    }

    private static Event createEvent(EventType type, int accountId, long requestId) {
        return new Event().reset(type).set(EventField.ACCOUNT_ID, accountId).set(EventField.REQUEST_ID, requestId);
    }
}
