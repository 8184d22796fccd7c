package dev.mulberry.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class RunningHashTest {
    @Test
    void hashOfFormatVersionOneDoesNotChange() {
        assertThat(hashEvents("first event", "second")).isEqualTo(0xF29B2869D52946F4L);
    }

    @Test
    void orderBoundariesAndTrailingZerosMatter() {
        assertThat(List.of(
                        hashEvents(),
                        hashEvents(""),
                        hashEvents("\0"),
                        hashEvents("\0\0"),
                        hashEvents("ab"),
                        hashEvents("a", "b"),
                        hashEvents("b", "a")))
                .doesNotHaveDuplicates();
    }

    @Test
    void everyBitOfAnEventMatters() {
        byte[] event = new byte[45];
        Set<Long> hashes = new HashSet<>();
        for (int bit = 0; bit < event.length * 8; bit++) {
            byte[] changed = event.clone();
            changed[bit / 8] ^= (byte) (1 << (bit % 8));
            hashes.add(RunningHash.extend(7, new UnsafeBuffer(changed), 0, changed.length));
        }
        assertThat(hashes).hasSize(event.length * 8);
    }

    private static long hashEvents(String... events) {
        long hash = RunningHash.INITIAL;
        for (String event : events) {
            hash = RunningHash.extend(hash, new UnsafeBuffer(("xyz" + event).getBytes(US_ASCII)), 3, event.length());
        }
        return hash;
    }
}
