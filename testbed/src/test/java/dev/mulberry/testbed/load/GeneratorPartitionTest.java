package dev.mulberry.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class GeneratorPartitionTest {
    @Property(seed = "1")
    void givesEachConnectionToOneGeneratorOfItsSite(
            @ForAll @IntRange(min = 1, max = 12) int generatorCount,
            @ForAll @IntRange(max = 10_000) int account,
            @ForAll @IntRange(max = 2) int site) {
        int[] owners = IntStream.range(0, generatorCount)
                .filter(index -> new GeneratorPartition(index, generatorCount).ownsConnection(account, site, 3))
                .toArray();
        assertThat(owners).hasSize(1);
        if (generatorCount % 3 == 0) {
            assertThat(owners[0] % 3).isEqualTo(site);
        }
    }
}
