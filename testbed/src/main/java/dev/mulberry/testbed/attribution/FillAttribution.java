package dev.mulberry.testbed.attribution;

import dev.mulberry.testbed.attribution.Coverage.Share;
import dev.mulberry.testbed.record.Trace;
import dev.mulberry.testbed.record.TraceEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Divides one fill's latency into stages, and each stage among the delays of the threads that could hold the order
 * then. Where two of those threads were delayed at once, the later one on the path gets the time: the order could not
 * have passed it.
 */
final class FillAttribution {
    static final String UNATTRIBUTED = "unattributed";

    private static final String GENERATOR = "generator";
    private static final String GATEWAY = "gateway";
    private static final String LEADER = "leader";
    private static final String FOLLOWER = "follower";

    private record Hop(String role, Timeline timeline) {}

    private final SlowFill fill;
    private final Map<PathStage, Long> nanosByStage = new EnumMap<>(PathStage.class);
    private final Map<String, Long> nanosByCause = new TreeMap<>();
    private final String cause;
    private final @Nullable Delay mainDelay;

    FillAttribution(SlowFill fill, TraceIndex trace) {
        this.fill = fill;
        List<Share> shares = new PathWalk(trace).dividePath();
        cause = nanosByCause.isEmpty()
                ? UNATTRIBUTED
                : Collections.max(nanosByCause.entrySet(), Map.Entry.comparingByValue())
                        .getKey();
        Map<Delay, Long> nanosByDelay = new HashMap<>();
        Delay longest = null;
        for (Share share : shares) {
            if (share.getCause().equals(cause)
                    && nanosByDelay.merge(share.delay(), share.nanos(), Long::sum)
                            >= nanosByDelay.getOrDefault(longest, 0L)) {
                longest = share.delay();
            }
        }
        mainDelay = longest;
    }

    SlowFill getFill() {
        return fill;
    }

    Map<PathStage, Long> getNanosByStage() {
        return nanosByStage;
    }

    /**
     * A cause is {@code ROLE:STATE}, or {@code stage:STAGE} for time without a recorded delay, or
     * {@link #UNATTRIBUTED}.
     */
    Map<String, Long> getNanosByCause() {
        return nanosByCause;
    }

    /** Returns the cause with the most time. */
    String getCause() {
        return cause;
    }

    /** Returns the delay that contributed the most to {@link #getCause}. */
    @Nullable
    Delay getMainDelay() {
        return mainDelay;
    }

    private final class PathWalk {
        private final TraceIndex trace;
        private final List<Share> shares = new ArrayList<>();
        private long cursorNanos = fill.intendedNanos();

        PathWalk(TraceIndex trace) {
            this.trace = trace;
        }

        List<Share> dividePath() {
            TraceEvent report = trace.findFillEvent(fill);
            TraceEvent entry = trace.findEntryEvent(fill, report == null ? fill.sentNanos() : report.startNs());
            Hop generator = new Hop(GENERATOR, trace.getTimeline(Trace.formatGeneratorLoop(fill.generatorLoop())));
            Hop gateway = new Hop(GATEWAY, report == null ? findGatewayTimeline() : trace.getTimeline(report.thread()));
            Hop leader = new Hop(LEADER, trace.findLeaderTimeline(fill));
            addStage(PathStage.GENERATOR_LAG, fill.sentNanos(), generator);
            if (report != null) {
                addStage(PathStage.TO_GATEWAY, report.startNs(), gateway, generator);
                if (entry != null) {
                    addStage(PathStage.TO_PROPOSAL, TraceIndex.getProposalNanos(entry), leader, gateway);
                    addCommit(entry, leader);
                    addStage(PathStage.TO_REPORT, report.getEndNanos(), gateway, leader);
                } else {
                    addStage(PathStage.GATEWAY_AND_FEED, report.getEndNanos(), gateway, leader);
                }
                addStage(PathStage.TO_CLIENT, fill.receivedNanos(), generator, gateway);
            } else if (entry != null) {
                addStage(PathStage.UNDIVIDED, TraceIndex.getProposalNanos(entry), leader, gateway, generator);
                addCommit(entry, leader);
                addStage(PathStage.UNDIVIDED, fill.receivedNanos(), generator, gateway, leader);
            } else {
                addStage(PathStage.UNDIVIDED, fill.receivedNanos(), generator, gateway);
            }
            return shares;
        }

        /** A session that moved during the load has two gateways, and the more delayed one is taken. */
        private Timeline findGatewayTimeline() {
            return trace.getGatewayNodes(fill).stream()
                    .map(node -> trace.getTimeline(node, GATEWAY))
                    .min(Comparator.comparingLong(timeline -> new Coverage(fill.sentNanos(), fill.receivedNanos())
                            .addTimeline(GATEWAY, timeline)
                            .getUncoveredNanos()))
                    .orElse(Timeline.EMPTY);
        }

        private void addStage(PathStage stage, long endNanos, Hop... hops) {
            Coverage coverage = new Coverage(cursorNanos, clampTime(endNanos));
            for (Hop hop : hops) {
                coverage.addTimeline(hop.role(), hop.timeline());
            }
            endStage(stage, endNanos, coverage);
        }

        /** A commit needs the leader's loop and a majority, so the delays of the slowest replicas cost nothing. */
        private void addCommit(TraceEvent entry, Hop leader) {
            Coverage byLeader =
                    new Coverage(cursorNanos, clampTime(entry.getEndNanos())).addTimeline(LEADER, leader.timeline());
            List<Coverage> replicas = new ArrayList<>();
            for (String node : trace.getNodes(fill.site())) {
                boolean isLeader = node.equals(entry.getProcess());
                replicas.add(byLeader.copy()
                        .addTimeline(FOLLOWER, isLeader ? Timeline.EMPTY : trace.getTimeline(node, "shard"))
                        .addTimeline(isLeader ? LEADER : FOLLOWER, trace.getTimeline(node, "log")));
            }
            replicas.sort(Comparator.comparingLong(Coverage::getUncoveredNanos).reversed());
            endStage(PathStage.COMMIT, entry.getEndNanos(), replicas.get(replicas.size() / 2));
        }

        private void endStage(PathStage stage, long endNanos, Coverage coverage) {
            nanosByStage.merge(stage, clampTime(endNanos) - cursorNanos, Long::sum);
            cursorNanos = clampTime(endNanos);
            shares.addAll(coverage.getShares());
            coverage.getShares().forEach(share -> nanosByCause.merge(share.getCause(), share.nanos(), Long::sum));
            if (coverage.getUncoveredNanos() > 0) {
                nanosByCause.merge(
                        stage == PathStage.UNDIVIDED ? UNATTRIBUTED : "stage:" + stage.getKey(),
                        coverage.getUncoveredNanos(),
                        Long::sum);
            }
        }

        /**
         * A loop may stamp a message with the start of its iteration, so the times of two threads can be out of order.
         */
        private long clampTime(long timeNanos) {
            return Math.clamp(timeNanos, cursorNanos, fill.receivedNanos());
        }
    }
}
