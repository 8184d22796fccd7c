package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.protocol.HeartbeatEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hundred traders of one gateway loop, whose fills and confirmations each arrive in one burst. */
class WriteBurstTest {
    private final FakeVenue venue = new FakeVenue(1, NodeSettings.DEFAULT_HEAP_BYTES, /* bufferScale= */ 1);
    private final List<FakeClient> traders = IntStream.rangeClosed(1, 100)
            .mapToObj(number -> venue.connect("a3", "trader-" + number))
            .toList();

    WriteBurstTest() {
        venue.connect("a1", "dealer-1").post(1, 0, VenueFixture.POSTED_QUANTITY);
        venue.runMillis(30);
    }

    @Test
    void aBurstOfAnswersIsWrittenOverSeveralPolls() {
        venue.shipping = false;
        traders.forEach(client -> client.buy(1, 0, 1));

        assertThat(countWritesPerPoll(5, () -> {})).containsSequence(WriteScheduler.MAX_URGENT_WRITE_COUNT, 36);
        assertThat(traders).allMatch(client -> client.reports.size() == 1);
    }

    @Test
    void aBurstOfConfirmationsOnlyFillsShortIterations() {
        fillWithoutShipping();

        assertThat(countWritesPerPoll(30, () -> {}))
                .contains(WriteScheduler.SHORT_ITERATION_CALL_COUNT)
                .allMatch(writeCount -> writeCount <= WriteScheduler.SHORT_ITERATION_CALL_COUNT);
        assertThat(traders).allMatch(client -> client.getUnconfirmedFills().isEmpty());
    }

    @Test
    void confirmationsWaitWhileInputFillsTheIterationsButNotForEver() {
        FakeClient flooder = venue.connect("a3", "dealer-2");
        Runnable input = () -> IntStream.range(0, WriteScheduler.SHORT_ITERATION_CALL_COUNT)
                .forEach(
                        sequence -> flooder.sendMessage(new HeartbeatEncoder(), message -> message.sequence(sequence)));
        fillWithoutShipping();

        countWritesPerPoll(30, input);
        assertThat(traders).noneMatch(client -> client.getUnconfirmedFills().isEmpty());
        countWritesPerPoll(100, input);
        assertThat(traders).allMatch(client -> client.getUnconfirmedFills().isEmpty());
    }

    @Test
    void aSessionThatClosesWhileBothKindsOfItsOutputWaitIsRemovedOnce() {
        GatewayContext context = venue.createGatewayContext("a3");
        List<Session> sessions = Stream.generate(() -> new Session(context, venue.openConnection("a3")))
                .limit(WriteScheduler.MAX_URGENT_WRITE_COUNT + 1)
                .toList();
        List<Session> removedSessions = new ArrayList<>();
        Session last = sessions.getLast();
        last.getDeferredOutput();
        sessions.forEach(Session::getOutput);
        // A late deferred write needs no spare time.
        venue.skipMillis(100);
        context.getWriteScheduler().flushSessions(venue.getMonotonicNanos(), removedSessions::add);
        last.close();
        context.getWriteScheduler().flushSessions(venue.getMonotonicNanos(), removedSessions::add);

        assertThat(removedSessions).containsExactly(last);
    }

    @ParameterizedTest
    @CsvSource({"9000, 0", "16000, 151"})
    void aBusyNodeDelaysConfirmationsOnlyAtAHighReadRate(int readsPerSecond, long expectedDelayMillis) {
        GatewayContext context = venue.createGatewayContext("a3");
        WriteScheduler scheduler = context.getWriteScheduler();
        scheduler.updatePressure(1, 0, venue.getMonotonicNanos());
        IntStream.range(0, readsPerSecond).forEach(_ -> scheduler.recordRead());
        venue.skipMillis(1000);
        long nowNanos = venue.getMonotonicNanos();
        scheduler.updatePressure(1, 0, nowNanos);
        new Session(context, venue.openConnection("a3")).getDeferredOutput();

        assertThat(TimeUnit.NANOSECONDS.toMillis(scheduler.getDeadlineNanos(nowNanos) - nowNanos))
                .isEqualTo(expectedDelayMillis);
    }

    private void fillWithoutShipping() {
        venue.shipping = false;
        traders.forEach(client -> client.buy(1, 0, 1));
        venue.runMillis(10);
        venue.shipping = true;
    }

    private List<Integer> countWritesPerPoll(int pollCount, Runnable input) {
        return IntStream.range(0, pollCount)
                .mapToObj(_ -> {
                    int previousCount = countWrites();
                    input.run();
                    venue.runMillis(1);
                    return countWrites() - previousCount;
                })
                .toList();
    }

    private int countWrites() {
        return traders.stream().mapToInt(client -> client.writeCount).sum();
    }
}
