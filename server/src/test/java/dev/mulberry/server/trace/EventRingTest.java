package dev.mulberry.server.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventRingTest {
    private static final int CAPACITY = 1024;

    private final EventRing ring = new EventRing(EventKind.FILL, CAPACITY);
    private int appendedCount;

    @Test
    void writesTheEventsThatEndedSinceTheGivenTime() throws IOException {
        ring.appendEvent(1_000, 3_000_000, 7, 41);
        ring.appendEvent(2_000, 4_000_000, 8, 42);
        StringWriter output = new StringWriter();

        ring.writeEvents("a1/gateway-0", 4_000_000, output);

        assertThat(output.toString())
                .hasLineCount(1)
                .startsWith("{\"time\":\"20")
                .endsWith("""
                "thread":"a1/gateway-0","kind":"fill","start_ns":2000,"duration_us":4000,"shard":8,"index":42}
                """);
    }

    @Test
    void keepsTheLatestEventsAndMarksTheGapBeforeThem() throws IOException {
        appendEvents(3_000);
        StringWriter output = new StringWriter();

        ring.writeEvents("a1/gateway-0", 0, output);

        List<String> lines = output.toString().lines().toList();
        assertThat(lines).hasSize(CAPACITY - 1);
        assertThat(lines.getFirst()).endsWith("\"index\":1977,\"after_gap\":true}");
        assertThat(lines.getLast()).endsWith("\"index\":2999}");
    }

    @Test
    void skipsTheEventsThatAreOverwrittenWhileItWrites() throws IOException {
        appendEvents(1_000);
        StringWriter slowReader = new StringWriter() {
            @Override
            public StringWriter append(CharSequence line) {
                appendEvents(appendedCount == 1_000 ? 1_020 : 0);
                return super.append(line);
            }
        };

        ring.writeEvents("a1/gateway-0", 0, slowReader);

        assertThat(slowReader.toString().lines().map(line -> line.replaceAll(".*\"index\":", "")))
                .containsExactly("0}", "997,\"after_gap\":true}", "998}", "999}");
    }

    private void appendEvents(int count) {
        for (int end = appendedCount + count; appendedCount < end; appendedCount++) {
            ring.appendEvent(appendedCount, 3_000_000, 0, appendedCount);
        }
    }
}
