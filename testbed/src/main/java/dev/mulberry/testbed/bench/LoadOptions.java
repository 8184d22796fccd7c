package dev.mulberry.testbed.bench;

import dev.mulberry.testbed.load.GeneratorPartition;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one generator sends a schedule.
 *
 * @param title the workload or trace, for the report
 * @param openInstant the wall time of the open, which several generators must share; null to open when ready
 * @param threadCount the number of client event loops, or 0 to derive it from the request rate
 * @param directToLeaders whether each account has a session on every node that leads shards
 * @param mayGenerateIds whether to send the ids of {@code Session.nextRequestId} if the cluster is new and the schedule
 *     allows it
 * @param cancelEarlierPostings whether to start from empty books on a cluster that has been used before
 * @param venueControls whether every request passes through all controls of the venue
 * @param policySettings the quota policy settings to change before the set-up
 */
public record LoadOptions(
        String title,
        GeneratorPartition partition,
        @Nullable Instant openInstant,
        int threadCount,
        boolean directToLeaders,
        boolean mayGenerateIds,
        boolean cancelEarlierPostings,
        boolean venueControls,
        Map<String, String> policySettings) {

    public LoadOptions {
        if (threadCount < 0) {
            throw new IllegalArgumentException("the thread count must not be negative, got " + threadCount);
        }
    }

    /** Returns the options of a single generator with the venue's current policy. */
    public static LoadOptions createDefault(String title) {
        return new LoadOptions(title, GeneratorPartition.ALL, null, 0, false, true, true, false, Map.of());
    }

    /** Returns the options of the generator's warm-up, which must send the same kinds of requests. */
    LoadOptions toWarmUpOptions() {
        return new LoadOptions("warm-up", GeneratorPartition.ALL, null, 0, false, true, true, venueControls, Map.of());
    }
}
