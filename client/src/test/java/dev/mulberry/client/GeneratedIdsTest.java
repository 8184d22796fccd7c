package dev.mulberry.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GeneratedIdsTest {
    @Test
    void containsExactlyTheLatestIds() {
        GeneratedIds ids = new GeneratedIds();
        long count = 2L * GeneratedIds.MIN_RETAINED_COUNT + 1;
        LongStream.rangeClosed(1, count).forEach(number -> ids.addId(2 * number));

        assertThat(LongStream.rangeClosed(0, 2 * count + 2)
                        .filter(ids::containsId)
                        .toArray())
                .isEqualTo(LongStream.rangeClosed(count - GeneratedIds.MIN_RETAINED_COUNT, count)
                        .map(number -> 2 * number)
                        .toArray());
    }
}
