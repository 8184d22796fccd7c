package dev.mulberry.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
    private final EmbeddedChannel loopOwner = new EmbeddedChannel();
    private final AtomicLong clockNanos = new AtomicLong();
    private final AtomicInteger timeoutCount = new AtomicInteger();
    private final AtomicBoolean isOverloaded = new AtomicBoolean();
    private final List<Integer> startedIndexes = new ArrayList<>();
    private final HandshakeQueue queue = new HandshakeQueue(
            loopOwner.eventLoop(), clockNanos::get, isOverloaded::get, timeoutCount::incrementAndGet);

    @Test
    void startsAFewHandshakesPerIterationInOrderOfArrival() {
        int channelCount = 2 * HandshakeQueue.STARTS_PER_ITERATION;
        List<EmbeddedChannel> channels =
                IntStream.range(0, channelCount).mapToObj(this::addChannel).toList();

        loopOwner.runScheduledPendingTasks();

        assertThat(startedIndexes).hasSize(HandshakeQueue.STARTS_PER_ITERATION);
        assertThat(channels.getFirst().config().isAutoRead()).isTrue();
        assertThat(channels.getLast().config().isAutoRead()).isFalse();

        loopOwner.runScheduledPendingTasks();

        assertThat(startedIndexes)
                .isEqualTo(IntStream.range(0, channelCount).boxed().toList());
    }

    @Test
    void startsNoHandshakeForAClientThatHasLeftOrWaitedTooLong() {
        EmbeddedChannel expiredChannel = addChannel(0);
        clockNanos.set(HandshakeQueue.MAX_WAIT_NANOS);
        var _ = addChannel(1).close();
        addChannel(2);

        loopOwner.runScheduledPendingTasks();

        assertThat(startedIndexes).containsExactly(2);
        assertThat(expiredChannel.isOpen()).isFalse();
        assertThat(timeoutCount).hasValue(1);
    }

    @Test
    void overloadedNodeStartsOneHandshakePerInterval() {
        loopOwner.freezeTime();
        isOverloaded.set(true);
        IntStream.range(0, 5).forEach(this::addChannel);
        loopOwner.runScheduledPendingTasks();
        loopOwner.runScheduledPendingTasks();
        assertThat(startedIndexes).containsExactly(0);

        advanceOneInterval();
        assertThat(startedIndexes).containsExactly(0, 1);

        isOverloaded.set(false);
        advanceOneInterval();
        assertThat(startedIndexes).hasSize(5);
    }

    @Test
    void failedStartClosesOnlyItsChannel() {
        EmbeddedChannel failingChannel = new EmbeddedChannel();
        queue.addChannel(failingChannel, () -> {
            throw new IllegalStateException("cannot create an engine");
        });
        addChannel(1);

        loopOwner.runScheduledPendingTasks();

        assertThat(failingChannel.isOpen()).isFalse();
        assertThat(startedIndexes).containsExactly(1);
    }

    private void advanceOneInterval() {
        clockNanos.addAndGet(HandshakeQueue.OVERLOAD_INTERVAL_NANOS);
        loopOwner.advanceTimeBy(HandshakeQueue.OVERLOAD_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        loopOwner.runScheduledPendingTasks();
    }

    private EmbeddedChannel addChannel(int index) {
        EmbeddedChannel channel = new EmbeddedChannel();
        queue.addChannel(channel, () -> startedIndexes.add(index));
        return channel;
    }
}
