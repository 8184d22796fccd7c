package dev.mulberry.engine;

import static dev.mulberry.engine.ReleasedRulesRun.STEP_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import dev.mulberry.engine.event.EventType;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A differential test against the engines of releases 0.4.0 to 0.7.0, which wrote the resources. A restart replays the
 * command log and other sites hold its events' hashes, so a difference is a divergence: gate the change on a new rules
 * version.
 */
class ReleasedRulesTest {
    private static final int SNAPSHOT_STEP = 700;

    /**
     * Writes snapshots of rules version {@code arguments[1]} to {@code arguments[0]}, with the engine on the class
     * path.
     */
    public static void main(String[] arguments) throws IOException {
        try (OutputStream output = new GZIPOutputStream(new FileOutputStream(arguments[0]))) {
            for (int seed : getSnapshotSeeds(Integer.parseInt(arguments[1]))) {
                ReleasedRulesRun run = new ReleasedRulesRun(seed, Integer.parseInt(arguments[1]));
                run.runUntil(SNAPSHOT_STEP);
                for (ReleasedRulesRun.Site site : run.sites) {
                    site.engine.captureSnapshot().writeTo(output);
                }
            }
        }
    }

    /** The runs reach all event types of their release, except proxy votes and the frontier markers of 0.4.0. */
    @ParameterizedTest
    @CsvSource({"3, 31", "4, 38", "5, 41", "6, 49"})
    void entriesOfReleasedRulesVersionsGiveTheReleasedEvents(int maxRulesVersion, int expectedEventTypeCount) {
        List<String> expectedDigests = readExpectedDigests(maxRulesVersion);
        Set<EventType> eventTypes = EnumSet.noneOf(EventType.class);
        for (int seed = 1; seed <= expectedDigests.size(); seed++) {
            ReleasedRulesRun run = new ReleasedRulesRun(seed, maxRulesVersion);

            assertThat(run.runUntil(STEP_COUNT)).as("digest of seed %d", seed).isEqualTo(expectedDigests.get(seed - 1));
            eventTypes.addAll(run.eventTypes);
        }
        assertThat(eventTypes).hasSize(expectedEventTypeCount);
    }

    /** Fails if a part of format 2 gets another's name, or if an entry of an older version writes to a new part. */
    @ParameterizedTest
    @CsvSource({
        "3, /snapshot-format-2.gz",
        "4, /snapshot-rules-4.gz",
        "5, /snapshot-rules-5.gz",
        "6, /snapshot-rules-6.gz"
    })
    void releasedSnapshotGivesTheStateOfAReplicaThatNeverRestarted(int maxRulesVersion, String resource)
            throws IOException {
        try (InputStream input = new GZIPInputStream(getClass().getResourceAsStream(resource))) {
            for (int seed : getSnapshotSeeds(maxRulesVersion)) {
                ReleasedRulesRun run = new ReleasedRulesRun(seed, maxRulesVersion);
                run.runUntil(SNAPSHOT_STEP);
                for (ReleasedRulesRun.Site site : run.sites) {
                    long expectedHash = site.engine.captureSnapshot().computeHash();
                    site.engine = ShardEngine.readSnapshot(site.engine.getSettings(), site, input);

                    assertThat(site.engine.captureSnapshot().computeHash())
                            .as("state hash of seed %d", seed)
                            .isEqualTo(expectedHash);
                }
                assertThat(run.runUntil(STEP_COUNT))
                        .isEqualTo(readExpectedDigests(maxRulesVersion).get(seed - 1));
            }
        }
    }

    private static List<Integer> getSnapshotSeeds(int maxRulesVersion) {
        return maxRulesVersion < 5
                ? List.of(1, 3, 5, 16, 17)
                : IntStream.rangeClosed(1, 8).boxed().toList();
    }

    private List<String> readExpectedDigests(int maxRulesVersion) {
        return linesOf(getClass()
                .getResource(
                        maxRulesVersion == 3
                                ? "/released-rules-digests.txt"
                                : "/released-rules-" + maxRulesVersion + "-digests.txt"));
    }
}
