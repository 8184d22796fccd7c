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
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/**
 * A differential test against the engine of release 0.4.0, which wrote the resources. A restart replays the command log
 * and other sites hold its events' hashes, so a difference is a divergence: gate the change on a new rules version.
 */
class ReleasedRulesTest {
    private static final int SNAPSHOT_STEP = 700;
    private static final List<Integer> SNAPSHOT_SEEDS = List.of(1, 3, 5, 16, 17);

    /** All that release 0.4.0 has, except frontier markers and proxy votes. */
    private static final int REACHED_EVENT_TYPE_COUNT = 31;

    /** Writes snapshot-format-2.gz to {@code arguments[0]}, if the engine of release 0.4.0 is on the class path. */
    public static void main(String[] arguments) throws IOException {
        try (OutputStream output = new GZIPOutputStream(new FileOutputStream(arguments[0]))) {
            for (int seed : SNAPSHOT_SEEDS) {
                ReleasedRulesRun run = new ReleasedRulesRun(seed);
                run.runUntil(SNAPSHOT_STEP);
                for (ReleasedRulesRun.Site site : run.sites) {
                    site.engine.captureSnapshot().writeTo(output);
                }
            }
        }
    }

    @Test
    void entriesOfRulesVersions1To3GiveTheReleasedEvents() {
        List<String> expectedDigests = readExpectedDigests();
        Set<EventType> eventTypes = EnumSet.noneOf(EventType.class);
        for (int seed = 1; seed <= expectedDigests.size(); seed++) {
            ReleasedRulesRun run = new ReleasedRulesRun(seed);

            assertThat(run.runUntil(STEP_COUNT)).as("digest of seed %d", seed).isEqualTo(expectedDigests.get(seed - 1));
            eventTypes.addAll(run.eventTypes);
        }
        assertThat(eventTypes).hasSize(REACHED_EVENT_TYPE_COUNT);
    }

    /** Fails if a part of format 2 gets another's name, or if an entry of an older version writes to a new part. */
    @Test
    void snapshotOfFormat2GivesTheStateOfAReplicaThatNeverRestarted() throws IOException {
        try (InputStream input = new GZIPInputStream(getClass().getResourceAsStream("/snapshot-format-2.gz"))) {
            for (int seed : SNAPSHOT_SEEDS) {
                ReleasedRulesRun run = new ReleasedRulesRun(seed);
                run.runUntil(SNAPSHOT_STEP);
                for (ReleasedRulesRun.Site site : run.sites) {
                    long expectedHash = site.engine.captureSnapshot().computeHash();
                    site.engine = ShardEngine.readSnapshot(site.engine.getSettings(), site, input);

                    assertThat(site.engine.captureSnapshot().computeHash())
                            .as("state hash of seed %d", seed)
                            .isEqualTo(expectedHash);
                }
                assertThat(run.runUntil(STEP_COUNT))
                        .isEqualTo(readExpectedDigests().get(seed - 1));
            }
        }
    }

    private List<String> readExpectedDigests() {
        return linesOf(getClass().getResource("/released-rules-digests.txt"));
    }
}
