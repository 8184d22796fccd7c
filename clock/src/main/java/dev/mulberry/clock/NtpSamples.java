package dev.mulberry.clock;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The current estimate of each configured NTP server's clock. The NTP client's thread writes and the monitor reads. */
public final class NtpSamples {
    /** Several poll intervals, so that a few lost datagrams do not start a holdover. */
    private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(150);

    /** Estimates of one and the same time agree only if their intervals overlap. */
    private static final ClockMedian SERVER_MEDIAN = new ClockMedian(0);

    private final AtomicReferenceArray<@Nullable TimeEstimate> samplesByServer;
    private final AtomicLongArray backoffNanosByServer;
    private volatile Set<Integer> aliasIndexes = Set.of();

    /** With a {@code serverCount} of zero, reference time comes from the cluster's own clocks. */
    public NtpSamples(int serverCount) {
        samplesByServer = new AtomicReferenceArray<>(serverCount);
        backoffNanosByServer = new AtomicLongArray(serverCount);
    }

    public void recordSample(int serverIndex, TimeEstimate sample) {
        TimeEstimate previous = samplesByServer.get(serverIndex);
        samplesByServer.set(serverIndex, previous == null ? sample : previous.refineWith(sample));
    }

    /**
     * Records by how much a server's rate limit has lengthened the poll interval, so that its sample lasts until the
     * next.
     */
    public void setBackoff(int serverIndex, Duration backoff) {
        backoffNanosByServer.set(serverIndex, backoff.toNanos());
    }

    /** Excludes the entries that are only other names of earlier servers, so that each server has one vote. */
    public void setAliasIndexes(Set<Integer> serverIndexes) {
        aliasIndexes = Set.copyOf(serverIndexes);
    }

    /** Returns the median of the servers, or null unless a majority of them answered recently and agree. */
    public @Nullable TimeEstimate findMedian(long nowNanos, @Nullable TimeEstimate previousReference) {
        Set<Integer> aliases = aliasIndexes;
        return SERVER_MEDIAN.findMedian(
                getFreshSamples(nowNanos, aliases), samplesByServer.length() - aliases.size(), previousReference);
    }

    /** Returns the number of distinct servers. */
    public int getServerCount() {
        return samplesByServer.length() - aliasIndexes.size();
    }

    /** Returns the estimates, as of {@code nowNanos}, of the servers that answered recently. */
    public List<TimeEstimate> getFreshSamples(long nowNanos) {
        return getFreshSamples(nowNanos, aliasIndexes);
    }

    private List<TimeEstimate> getFreshSamples(long nowNanos, Set<Integer> aliases) {
        List<TimeEstimate> samples = new ArrayList<>();
        for (int serverIndex = 0; serverIndex < samplesByServer.length(); serverIndex++) {
            TimeEstimate sample = samplesByServer.get(serverIndex);
            // Intervals that double add up to less than twice the last one.
            long lifetimeNanos = SAMPLE_LIFETIME_NANOS + 2 * backoffNanosByServer.get(serverIndex);
            if (sample != null
                    && !aliases.contains(serverIndex)
                    && nowNanos - sample.monotonicNanos() <= lifetimeNanos) {
                samples.add(sample.advanceTo(nowNanos));
            }
        }
        return samples;
    }
}
