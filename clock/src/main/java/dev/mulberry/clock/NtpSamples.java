package dev.mulberry.clock;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The current estimate of each configured NTP server's clock. The NTP client's thread writes and the monitor reads. */
public final class NtpSamples {
    /** Several poll intervals, so that a few lost datagrams do not start a holdover. */
    private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(150);

    private final AtomicReferenceArray<@Nullable TimeEstimate> samplesByServer;

    /** With a {@code serverCount} of zero, reference time comes from the cluster's own clocks. */
    public NtpSamples(int serverCount) {
        samplesByServer = new AtomicReferenceArray<>(serverCount);
    }

    public void recordSample(int serverIndex, TimeEstimate sample) {
        TimeEstimate previous = samplesByServer.get(serverIndex);
        samplesByServer.set(serverIndex, previous == null ? sample : previous.refineWith(sample));
    }

    int getServerCount() {
        return samplesByServer.length();
    }

    /** Returns the estimates, as of {@code nowNanos}, of the servers that answered recently. */
    public List<TimeEstimate> getFreshSamples(long nowNanos) {
        List<TimeEstimate> samples = new ArrayList<>();
        for (int serverIndex = 0; serverIndex < samplesByServer.length(); serverIndex++) {
            TimeEstimate sample = samplesByServer.get(serverIndex);
            if (sample != null && nowNanos - sample.monotonicNanos() <= SAMPLE_LIFETIME_NANOS) {
                samples.add(sample.advanceTo(nowNanos));
            }
        }
        return samples;
    }
}
