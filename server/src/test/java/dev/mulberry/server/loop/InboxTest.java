package dev.mulberry.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.TimeSource;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class InboxTest implements TimeSource {
    private static final long NANOS_PER_MESSAGE = TimeUnit.MICROSECONDS.toNanos(125);

    private long nowNanos;
    private int deliveredCount;
    private final Inbox inbox = new Inbox((_, _, _, _, _) -> {
        deliveredCount++;
        nowNanos += NANOS_PER_MESSAGE;
    });

    @Test
    void backlogGetsAsMuchTimeAsTheLoopsOtherWork() {
        for (int index = 0; index < 2000; index++) {
            inbox.offerMessage(1, 2, new UnsafeBuffer(new byte[8]), 0, 8);
        }
        inbox.deliverBatch(this);
        assertThat(deliveredCount).isEqualTo(8);

        nowNanos += 800 * NANOS_PER_MESSAGE;
        inbox.deliverBatch(this);
        assertThat(deliveredCount).isEqualTo(808);

        inbox.deliverBatch(this);
        assertThat(deliveredCount).isEqualTo(816);
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallNanos() {
        return nowNanos;
    }
}
