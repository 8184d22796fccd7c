package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ElectionGateTest {
    private final ElectionGate gate = new ElectionGate();

    @BeforeEach
    void failTheLeaderOfTwoShards() {
        gate.onLeaderDisconnected(0, 0);
        gate.onLeaderDisconnected(1, 0);
    }

    @Test
    void electedShardsReplayAfterAllElectionsAndBeforeOtherShards() {
        gate.onLeaderAnswered(0, /* hasResumed= */ false);
        assertThat(listOpenShards(1)).isEmpty();

        assertThat(gate.onLeaderAnswered(1, /* hasResumed= */ false)).isTrue();
        assertThat(listOpenShards(1)).containsExactly(0, 1);

        gate.onLeaderAnswered(0, /* hasResumed= */ true);
        assertThat(gate.onLeaderAnswered(1, /* hasResumed= */ true)).isTrue();
        assertThat(listOpenShards(1)).containsExactly(0, 1, 2);
        assertThat(gate.onLeaderAnswered(1, /* hasResumed= */ true)).isFalse();
    }

    @Test
    void aShardWithoutALeaderDelaysTheOthersOnlyUntilTheTimeout() {
        gate.onLeaderAnswered(0, /* hasResumed= */ false);
        assertThat(listOpenShards(ElectionGate.MAX_DELAY_NANOS)).containsExactly(0, 1);
        assertThat(listOpenShards(2 * ElectionGate.MAX_DELAY_NANOS)).containsExactly(0, 1, 2);
    }

    private List<Integer> listOpenShards(long nowNanos) {
        return IntStream.range(0, 3)
                .filter(shardId -> gate.mayReplay(shardId, nowNanos))
                .boxed()
                .toList();
    }
}
