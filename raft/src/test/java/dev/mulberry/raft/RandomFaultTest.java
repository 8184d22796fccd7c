package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Runs {@link FaultSchedule}s. The properties {@code raft.firstSeed} and {@code raft.seedCount} choose which. */
class RandomFaultTest {
    private static final int DEFAULT_SEED_COUNT = 1000;
    private static final long FIRST_SEED = Long.getLong("raft.firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("raft.seedCount", DEFAULT_SEED_COUNT);

    @Test
    void staysSafeUnderFaultsAndConvergesAfterTheHeal() {
        Map<String, Long> eventCounts = runSeeds(FIRST_SEED, SEED_COUNT, /* witnessed= */ false, _ -> {});

        if (SEED_COUNT >= DEFAULT_SEED_COUNT) {
            assertThat(eventCounts)
                    .containsKeys("EMPTY_DISK", "OLD_DISK", "TRUNCATED_LOG", "CORRUPT_RECORD", "LOST_SNAPSHOT")
                    .containsKeys("TRANSFER", "MEMBERSHIP", "snapshot installed", "log dropped");
        }
        if (SEED_COUNT > DEFAULT_SEED_COUNT) {
            System.out.println(eventCounts);
        }
    }

    @Test
    void staysSafeWhileReplicasRecoverFromWitnesses() {
        int seedCount = Math.ceilDiv(SEED_COUNT, 4);
        Map<String, Long> eventCounts = runSeeds(FIRST_SEED, seedCount, /* witnessed= */ true, _ -> {});

        if (SEED_COUNT >= DEFAULT_SEED_COUNT) {
            assertThat(eventCounts.get("witnessed recovery")).isGreaterThan(seedCount);
        }
        if (SEED_COUNT > DEFAULT_SEED_COUNT) {
            System.out.println(eventCounts);
        }
    }

    @Test
    void staysSafeWhileRegisteredReplicasReplaceVoters() {
        runSeeds(
                FIRST_SEED,
                Math.ceilDiv(SEED_COUNT, 4),
                /* witnessed= */ true,
                schedule -> schedule.addWeight(FaultSchedule.Action.MEMBERSHIP, 30));
    }

    @Test
    void catchesAnAcknowledgementBeforeTheSync() {
        assertThatThrownBy(() -> runSeeds(
                        0,
                        DEFAULT_SEED_COUNT,
                        /* witnessed= */ false,
                        schedule -> schedule.cluster.nodes.forEach(node -> node.syncSkipped = true)))
                .rootCause()
                .hasMessageFindingMatch("committed entry lost|second leader");
    }

    private static Map<String, Long> runSeeds(
            long firstSeed, int seedCount, boolean witnessed, Consumer<FaultSchedule> prepareSchedule) {
        Map<String, Long> eventCounts = new TreeMap<>();
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            FaultSchedule schedule = new FaultSchedule(seed, witnessed);
            prepareSchedule.accept(schedule);
            try {
                schedule.run();
            } catch (AssertionError | RuntimeException error) {
                throw new AssertionError(
                        "replay: mvn -pl raft test -Dtest=RandomFaultTest -Draft.seedCount=1 -Draft.firstSeed=" + seed,
                        error);
            }
            schedule.cluster.eventCounts.forEach((name, count) -> eventCounts.merge(name, (long) count, Long::sum));
        }
        return eventCounts;
    }
}
