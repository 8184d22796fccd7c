package dev.mulberry.storage.file;

import static dev.mulberry.storage.file.WritebackBackoff.BACKOFF_NANOS;
import static dev.mulberry.storage.file.WritebackBackoff.SLOW_WRITEBACK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class WritebackBackoffTest {
    private long nowNanos = -5 * BACKOFF_NANOS;
    private final WritebackBackoff backoff = new WritebackBackoff(() -> nowNanos);

    @Test
    void onlyASlowWritebackSuspendsTheNextOnes() throws IOException {
        assertThat(tryWriteback(SLOW_WRITEBACK_NANOS - 1)).isTrue();
        assertThat(tryWriteback(SLOW_WRITEBACK_NANOS)).isTrue();

        nowNanos += BACKOFF_NANOS - 1;
        assertThat(tryWriteback(1)).isFalse();
        nowNanos++;
        assertThat(tryWriteback(1)).isTrue();
        assertThat(tryWriteback(1)).isTrue();
    }

    private boolean tryWriteback(long durationNanos) throws IOException {
        long startNanos = nowNanos;
        backoff.runUnlessSuspended(() -> nowNanos += durationNanos);
        return nowNanos > startNanos;
    }
}
