package dev.mulberry.server.deployment;

import static dev.mulberry.server.deployment.Finding.failUnless;
import static dev.mulberry.server.deployment.Finding.formatMillis;
import static dev.mulberry.server.deployment.Finding.warnUnless;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.TimeEstimate;
import dev.mulberry.clock.TimeSource;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Judges the answers of the NTP servers by the rules of a running node. */
final class NtpChecks {
    private static final long MAX_EXPECTED_OFFSET_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private NtpChecks() {}

    static List<Finding> checkSamples(NtpSamples ntpSamples, TimeSource timeSource) {
        long wallNanos = timeSource.getWallNanos();
        long nowNanos = timeSource.getRawMonotonicNanos();
        List<TimeEstimate> samples = ntpSamples.getFreshSamples(nowNanos);
        String observation = samples.size() + " of " + ntpSamples.getServerCount() + " servers answered"
                + samples.stream()
                        .map(sample -> ", " + formatOffset(wallNanos, sample))
                        .collect(Collectors.joining());
        TimeEstimate reference = ntpSamples.findMedian(nowNanos, null);
        if (reference == null) {
            String advice = samples.size() > ntpSamples.getServerCount() / 2
                    ? "no majority of them agrees within these bounds, so synchronize or replace the servers"
                    : "check ntp_servers and UDP port 123";
            return List.of(failUnless(false, "NTP", observation, advice));
        }
        return List.of(new Finding(Finding.Severity.OK, "NTP", observation), checkClock(wallNanos, reference));
    }

    private static Finding checkClock(long wallNanos, TimeEstimate reference) {
        long distanceNanos = Math.abs(wallNanos - reference.timeNanos());
        long worstDistanceNanos = distanceNanos + reference.uncertaintyNanos();
        String observation = formatOffset(wallNanos, reference) + " from reference time";
        String advice = "a node stamps only while the sum of the two is at most 500 ms, so "
                + (distanceNanos > reference.uncertaintyNanos()
                        ? "synchronize the clock"
                        : "use NTP servers with less root delay and root dispersion");
        return worstDistanceNanos > ClockGuard.MAX_OFFSET_NANOS
                ? failUnless(false, "clock", observation, advice)
                : warnUnless(worstDistanceNanos <= MAX_EXPECTED_OFFSET_NANOS, "clock", observation, advice);
    }

    private static String formatOffset(long wallNanos, TimeEstimate estimate) {
        return formatMillis(wallNanos - estimate.timeNanos()) + " +/- " + formatMillis(estimate.uncertaintyNanos());
    }
}
