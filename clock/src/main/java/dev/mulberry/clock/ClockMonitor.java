package dev.mulberry.clock;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates reference time and publishes it to a {@link ClockGuard}. One thread owns it and supplies probe replies.
 *
 * <p>Reference time is the median of the NTP servers if any are configured, and otherwise the median of the sites'
 * median clocks, in which a site has one vote however many nodes it has. While that cannot be measured the node holds
 * its last estimate over on the raw monotonic clock, or takes its site's if it has none.
 */
public final class ClockMonitor {
    /** Two clocks that are each within 300 ms of true time can be this far apart. */
    private static final ClockMedian NODE_MEDIAN = new ClockMedian(TimeUnit.MILLISECONDS.toNanos(600));

    /** Estimates of one and the same time agree only if their intervals overlap. */
    private static final ClockMedian REFERENCE_MEDIAN = new ClockMedian(0);

    private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A slower probe is too uncertain to let any clock pass the check. */
    private static final long MAX_ROUND_TRIP_NANOS = 2 * ClockGuard.MAX_OFFSET_NANOS;

    /** Servers of similar precision must not make the source alternate between NTP and holdover. */
    private static final long MIN_HOLDOVER_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final int localNodeId;
    private final TimeSource timeSource;
    private final NtpSamples ntpSamples;
    private final ClockGuard guard;
    private final Map<Integer, TimeEstimate> wallClocksByNode = new HashMap<>();
    private final Map<Integer, TimeEstimate> referencesByNode = new HashMap<>();
    private final ProbeBounds probeBounds = new ProbeBounds(SAMPLE_LIFETIME_NANOS);
    private List<List<Integer>> nodeIdsBySite = List.of();
    private @Nullable TimeEstimate reference;

    public ClockMonitor(int localNodeId, TimeSource timeSource, NtpSamples ntpSamples, ClockGuard guard) {
        this.localNodeId = localNodeId;
        this.timeSource = timeSource;
        this.ntpSamples = ntpSamples;
        this.guard = guard;
    }

    /** Returns this node's answer to a probe. */
    public ClockReading readClocks() {
        long wallNanos = timeSource.getWallNanos();
        long nowNanos = timeSource.getRawMonotonicNanos();
        return reference == null
                ? new ClockReading(wallNanos, ClockReading.NO_REFERENCE, 0)
                : new ClockReading(wallNanos, reference.getTimeAt(nowNanos), reference.getUncertaintyAt(nowNanos));
    }

    /**
     * Records the answer of {@code nodeId} to a probe that this process sent at raw monotonic time {@code sentNanos}.
     */
    public void recordReply(int nodeId, long sentNanos, ClockReading reading) {
        long nowNanos = timeSource.getRawMonotonicNanos();
        if (sentNanos > nowNanos || sentNanos < nowNanos - MAX_ROUND_TRIP_NANOS) {
            return;
        }
        wallClocksByNode.merge(
                nodeId,
                TimeEstimate.ofRoundTrip(sentNanos, nowNanos, reading.wallNanos(), 0),
                TimeEstimate::refineWith);
        if (reading.referenceNanos() != ClockReading.NO_REFERENCE) {
            TimeEstimate peerReference =
                    TimeEstimate.ofRoundTrip(sentNanos, nowNanos, reading.referenceNanos(), reading.uncertaintyNanos());
            referencesByNode.put(nodeId, peerReference);
            if (nodeId != localNodeId) {
                checkForSuspension(nodeId, peerReference);
            }
        }
    }

    /** Returns the lower bound on reference time for this node's probes, or {@link ClockReading#NO_REFERENCE}. */
    public long readEarliestReferenceNanos() {
        return reference == null
                ? ClockReading.NO_REFERENCE
                : reference.advanceTo(timeSource.getRawMonotonicNanos()).getEarliestNanos();
    }

    /** Records the result of {@link #readEarliestReferenceNanos} that a probe of {@code nodeId} carried. */
    public void recordProbe(int nodeId, long earliestReferenceNanos) {
        long nowNanos = timeSource.getRawMonotonicNanos();
        TimeEstimate bound = TimeEstimate.ofRoundTrip(nowNanos, nowNanos, earliestReferenceNanos, 0);
        probeBounds.putBound(nodeId, bound);
        checkForSuspension(nodeId, bound);
    }

    /** A node that is behind may have been suspended with its clocks frozen, so it must not wait for the next round. */
    private void checkForSuspension(int nodeId, TimeEstimate peerReference) {
        if (!isBehind(peerReference)) {
            probeBounds.removeBound(nodeId);
        } else if (guard.mayStamp()) {
            updateReference(nodeIdsBySite);
        }
    }

    private boolean isBehind(TimeEstimate peerReference) {
        return reference != null
                && peerReference.getEarliestNanos()
                        > reference.advanceTo(peerReference.monotonicNanos()).getLatestNanos();
    }

    /** Recomputes and publishes reference time for a cluster whose sites have the given node ids. */
    public void updateReference(List<List<Integer>> nodeIdsBySite) {
        this.nodeIdsBySite = nodeIdsBySite;
        // The local clocks are sampled like a peer's, so a pause between the reads only widens the uncertainty.
        recordReply(localNodeId, timeSource.getRawMonotonicNanos(), readClocks());
        long nowNanos = timeSource.getRawMonotonicNanos();
        if (reference != null) {
            reference = reference.advanceTo(nowNanos);
        }
        List<Integer> siteNodeIds = nodeIdsBySite.stream()
                .filter(nodeIds -> nodeIds.contains(localNodeId))
                .findFirst()
                .orElse(List.of(localNodeId));
        boolean isMeasured =
                ntpSamples.getServerCount() > 0 ? adoptNtpMedian(siteNodeIds, nowNanos) : adoptSiteMedian(nowNanos);
        if (!isMeasured) {
            adoptReference(findHoldover(siteNodeIds, nowNanos), ReferenceSource.HOLDOVER);
        }
    }

    /**
     * A faulty oscillator or a suspension between two NTP polls moves the estimate unnoticed, so any distance from the
     * site's median counts as uncertainty. Adopting that median instead would keep the site from following its servers.
     */
    private boolean adoptNtpMedian(List<Integer> siteNodeIds, long nowNanos) {
        TimeEstimate measured = ntpSamples.findMedian(nowNanos, reference);
        if (measured == null || isHoldoverMorePrecise(measured, findHoldover(siteNodeIds, nowNanos))) {
            return false;
        }
        reference = measured;
        TimeEstimate siteMedian = REFERENCE_MEDIAN.findMedian(
                getFreshSamples(referencesByNode, siteNodeIds, nowNanos), siteNodeIds.size(), measured);
        long distanceNanos = siteMedian == null ? 0 : Math.abs(measured.timeNanos() - siteMedian.timeNanos());
        publishReference(measured, distanceNanos, ReferenceSource.NTP);
        return true;
    }

    /**
     * Once a precise server is lost, an imprecise one sets the median's uncertainty. That must be no worse than the
     * loss of both.
     */
    private static boolean isHoldoverMorePrecise(TimeEstimate measured, @Nullable TimeEstimate holdover) {
        return holdover != null
                && holdover.uncertaintyNanos() + MIN_HOLDOVER_GAIN_NANOS < measured.uncertaintyNanos()
                && Math.abs(holdover.timeNanos() - measured.timeNanos()) <= measured.uncertaintyNanos();
    }

    private boolean adoptSiteMedian(long nowNanos) {
        TimeEstimate previous = reference != null
                ? reference
                : findPeerReference(nodeIdsBySite.stream().flatMap(List::stream).toList(), nowNanos);
        List<TimeEstimate> siteMedians = new ArrayList<>();
        for (List<Integer> nodeIds : nodeIdsBySite) {
            List<TimeEstimate> samples = getFreshSamples(wallClocksByNode, nodeIds, nowNanos);
            TimeEstimate siteMedian = NODE_MEDIAN.findMedian(samples, nodeIds.size(), previous);
            if (siteMedian != null) {
                siteMedians.add(siteMedian);
            }
        }
        return adoptReference(
                NODE_MEDIAN.findMedian(siteMedians, nodeIdsBySite.size(), previous),
                siteMedians.size() == nodeIdsBySite.size() ? ReferenceSource.ALL_SITES : ReferenceSource.TWO_SITES);
    }

    /**
     * The site's median takes precedence over the node's own estimate: a faulty oscillator moves all of a node's clocks
     * together, so the node cannot detect it alone.
     */
    private @Nullable TimeEstimate findHoldover(List<Integer> siteNodeIds, long nowNanos) {
        if (reference == null) {
            return findPeerReference(siteNodeIds, nowNanos);
        }
        List<TimeEstimate> samples = getFreshSamples(referencesByNode, siteNodeIds, nowNanos);
        TimeEstimate siteMedian = REFERENCE_MEDIAN.findMedian(samples, siteNodeIds.size(), reference);
        return siteMedian != null ? siteMedian : reference;
    }

    /**
     * Returns the median reference time of those of {@code nodeIds} that have one, for a node that has just started.
     */
    private @Nullable TimeEstimate findPeerReference(List<Integer> nodeIds, long nowNanos) {
        List<TimeEstimate> samples = getFreshSamples(referencesByNode, nodeIds, nowNanos);
        return REFERENCE_MEDIAN.findMedian(samples, samples.size(), null);
    }

    private boolean adoptReference(@Nullable TimeEstimate estimate, ReferenceSource source) {
        if (estimate == null) {
            return false;
        }
        reference = reference == null ? estimate : reference.refineWith(estimate);
        publishReference(reference, 0, source);
        return true;
    }

    private void publishReference(TimeEstimate estimate, long siteDistanceNanos, ReferenceSource source) {
        boolean includesOtherSites = source == ReferenceSource.ALL_SITES || source == ReferenceSource.TWO_SITES;
        long distanceNanos = Math.max(siteDistanceNanos, includesOtherSites ? 0 : measureDistanceFromSites());
        long nowNanos = timeSource.getRawMonotonicNanos();
        distanceNanos = Math.max(
                distanceNanos,
                probeBounds.findMajorityBound(nodeIdsBySite, localNodeId, nowNanos)
                        - estimate.advanceTo(nowNanos).getLatestNanos());
        guard.publishReference(
                new TimeEstimate(
                        estimate.monotonicNanos(), estimate.timeNanos(), estimate.uncertaintyNanos() + distanceNanos),
                source);
    }

    /**
     * Returns how far reference time may be from that of a majority of sites, or 0 unless it certainly differs. A site
     * that was suspended as a whole, or whose NTP servers are wrong, agrees with itself, so only other sites can show
     * it.
     */
    private long measureDistanceFromSites() {
        long nowNanos = timeSource.getRawMonotonicNanos();
        List<TimeEstimate> siteReferences = nodeIdsBySite.stream()
                .map(nodeIds -> REFERENCE_MEDIAN.findMedian(
                        getFreshSamples(referencesByNode, nodeIds, nowNanos), nodeIds.size(), null))
                .filter(Objects::nonNull)
                .toList();
        TimeEstimate median = REFERENCE_MEDIAN.findMedian(siteReferences, nodeIdsBySite.size(), null);
        if (median == null || reference == null) {
            return 0;
        }
        TimeEstimate current = reference.advanceTo(nowNanos);
        if (current.getEarliestNanos() > median.getLatestNanos()) {
            return current.timeNanos() - median.getEarliestNanos();
        }
        return isBehind(median) ? median.getLatestNanos() - current.timeNanos() : 0;
    }

    private static List<TimeEstimate> getFreshSamples(
            Map<Integer, TimeEstimate> samplesByNode, List<Integer> nodeIds, long nowNanos) {
        return nodeIds.stream()
                .map(samplesByNode::get)
                .filter(sample -> sample != null && nowNanos - sample.monotonicNanos() <= SAMPLE_LIFETIME_NANOS)
                .map(sample -> sample.advanceTo(nowNanos))
                .toList();
    }
}
