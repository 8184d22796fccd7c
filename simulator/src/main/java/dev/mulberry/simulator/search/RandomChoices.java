package dev.mulberry.simulator.search;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The random targets and durations that faults choose from. */
final class RandomChoices {
    private final Simulation simulation;
    private final RandomGenerator random;
    /** Most node faults hit one site, because recovery bugs need several faults in one replication group. */
    private final String focusSiteName;

    RandomChoices(Simulation simulation) {
        this.simulation = simulation;
        random = simulation.getCluster().getScheduler().getRandom();
        focusSiteName = chooseSiteName();
    }

    RandomGenerator getRandom() {
        return random;
    }

    <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    String chooseSiteName() {
        return chooseElement(simulation.getLiveSiteNames());
    }

    /** Returns a node of a live site, often a shard's leader. */
    SimulatedNode chooseNode() {
        boolean useFocus =
                random.nextInt(3) > 0 && simulation.getLiveSiteNames().contains(focusSiteName);
        SimulatedNode node = chooseElement(simulation.getNodes(useFocus ? focusSiteName : chooseSiteName()));
        Cluster cluster = simulation.getCluster();
        int shardId = random.nextInt(cluster.getSettings().shardCount());
        return random.nextInt(3) == 0
                ? cluster.findLeader(node.getSite(), shardId).orElse(node)
                : node;
    }

    /** Returns a duration below {@code maxMillis}, as often below a tenth of that as above. */
    Duration chooseDuration(long maxMillis) {
        long maxNanos = TimeUnit.MILLISECONDS.toNanos(maxMillis);
        return Duration.ofNanos(random.nextLong(1, random.nextBoolean() ? maxNanos : maxNanos / 10));
    }
}
