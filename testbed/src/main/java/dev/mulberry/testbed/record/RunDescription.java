package dev.mulberry.testbed.record;

import dev.mulberry.testbed.market.Relationships;
import java.util.List;

/**
 * The facts about a run that all of its generators share.
 *
 * @param title the workload or trace, for display
 * @param openEpochMillis the wall time of the open, which also identifies the run
 * @param requestIdOffset added to each request id on the wire, so that a cluster with earlier traffic does not treat
 *     the run's requests as repeats; 0 if the history was empty
 * @param instrumentShards the shard of each instrument of the schedule
 * @param venueControls whether the run had {@code --venue-controls}
 */
public record RunDescription(
        String title,
        int siteCount,
        int shardCount,
        int generatorCount,
        long openEpochMillis,
        long requestIdOffset,
        List<Integer> instrumentShards,
        boolean venueControls) {
    public Relationships toRelationships() {
        return Relationships.of(venueControls);
    }

    /** Returns whether reports may name requests from before the run. */
    public boolean mayHaveEarlierRequests() {
        return requestIdOffset != 0;
    }
}
