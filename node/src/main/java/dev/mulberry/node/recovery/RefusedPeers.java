package dev.mulberry.node.recovery;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.runtime.Counters;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reasons for which this node has recently refused peers, which {@code status} cannot ask themselves. Thread-safe.
 */
public final class RefusedPeers {
    /** Covers several attempts of a peer that keeps reconnecting. */
    static final Duration RECONNECT_PERIOD = Duration.ofSeconds(3);

    private static final Logger LOGGER = LoggerFactory.getLogger(RefusedPeers.class);

    private final Map<String, Long> expiryNanosByProblem = new TreeMap<>();
    private final TimeSource timeSource;
    private final LongAdder refusalCounter;

    RefusedPeers(TimeSource timeSource, Counters counters) {
        this.timeSource = timeSource;
        refusalCounter = counters.getCounter("peers_refused");
    }

    /** Lists {@code problem} for {@code duration} from now. */
    public synchronized void recordRefusal(String problem, Duration duration) {
        refusalCounter.increment();
        if (!listProblems().contains(problem)) {
            LOGGER.warn("{}", problem);
        }
        expiryNanosByProblem.put(problem, timeSource.getMonotonicNanos() + duration.toNanos());
    }

    public synchronized List<String> listProblems() {
        long nowNanos = timeSource.getMonotonicNanos();
        expiryNanosByProblem.values().removeIf(expiryNanos -> expiryNanos <= nowNanos);
        return List.copyOf(expiryNanosByProblem.keySet());
    }
}
