package dev.mulberry.client.session;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeRotationTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 16})
    void triesEveryNodeOnceStartingAtHome(int nodeCount) {
        List<Integer> indexes = takeIndexes(nodeCount, nodeCount - 1, 2 * nodeCount);

        assertThat(indexes.subList(0, nodeCount))
                .startsWith(nodeCount - 1)
                .doesNotHaveDuplicates()
                .isEqualTo(indexes.subList(nodeCount, 2 * nodeCount));
    }

    @Test
    void spreadsTheStandbysOfOneNodeOverAllOthers() {
        Map<Integer, Long> countsByStandby = Stream.generate(() -> takeIndexes(4, 1, 2))
                .limit(3000)
                .collect(groupingBy(indexes -> indexes.get(1), counting()));

        assertThat(countsByStandby).containsOnlyKeys(0, 2, 3);
        assertThat(countsByStandby.values())
                .allSatisfy(count -> assertThat(count).isBetween(900L, 1100L));
    }

    private List<Integer> takeIndexes(int nodeCount, int homeIndex, int count) {
        return Stream.generate(new NodeRotation(nodeCount, homeIndex, random)::takeNextIndex)
                .limit(count)
                .toList();
    }
}
