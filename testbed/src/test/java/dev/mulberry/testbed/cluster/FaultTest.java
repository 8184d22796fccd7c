package dev.mulberry.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultTest {
    private final LocalClusterOptions options =
            LocalClusterOptions.builder(Path.of("unused")).build();

    @Test
    void expandsASiteALinkAndADirection() {
        assertThat(Fault.parse("partition", "c", "").getLinkDirections()).hasSize(4);
        assertThat(Fault.parse(" Heal", "A - B", "").getLinkDirections())
                .containsExactly(new LinkDirection(0, 1), new LinkDirection(1, 0));
        assertThat(Fault.parse("partition", "c>a", "").getLinkDirections()).containsExactly(new LinkDirection(2, 0));
    }

    @ParameterizedTest
    @CsvSource({
        "crash, a1, '', must be one of",
        "kill, a, '', node name",
        "kill, a4, '', has no target",
        "partition, a-a, '', must be a site",
        "clock-offset, a1, 2s, integer in milliseconds"
    })
    void namesTheInvalidColumn(String fault, String target, String value, String expectedMessage) {
        assertThatThrownBy(() -> options.validateFault(Fault.parse(fault, target, value)))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void spreadsClockOffsetsWithinAndAcrossSites() {
        assertThat(options.getNodeIds().stream().map(options::getClockOffsetMillis))
                .containsExactly(-300L, -75L, 150L, -225L, 0L, 225L, -150L, 75L, 300L);
    }
}
