package dev.mulberry.clock;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * Clock monitors that probe each other in virtual time, 70 ms apart between sites. Nodes are named a1, b2 and so on.
 */
final class ClockCluster {
    static final long MILLISECOND_NANOS = 1_000_000;

    private static final long START_NANOS = 1_800_000_000_000L * MILLISECOND_NANOS;
    private static final long PROBE_INTERVAL_NANOS = 500 * MILLISECOND_NANOS;

    private record Task(long dueNanos, long sequence, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
    private final List<Node> nodes = new ArrayList<>();
    private final List<List<Integer>> nodeIdsBySite = new ArrayList<>();
    private final Map<Integer, Long> uncertaintyNanosByNtpServer = new HashMap<>();
    private final Set<Integer> stoppedNtpServers = new HashSet<>();
    private long trueNanos = START_NANOS;
    private long taskCount;
    private long replyLagNanos;
    private char isolatedSite;

    final class Node implements TimeSource {
        private final int nodeId = nodes.size();
        private final String name;
        private long wallOffsetNanos;
        private long monotonicOriginNanos;
        private long daemonSlewNanos;
        private boolean isRunning;
        private boolean isSuspended;
        private long[] ntpOffsetsMillis = {};
        private NtpSamples ntpSamples;
        private ClockMonitor monitor;
        ClockGuard guard;
        boolean isNtpReachable = true;

        private Node(String name, long offsetMillis) {
            this.name = name;
            setOffsetMillis(offsetMillis);
            restartProcess();
        }

        @Override
        public long getWallNanos() {
            return trueNanos + wallOffsetNanos;
        }

        @Override
        public long getMonotonicNanos() {
            return getRawMonotonicNanos() + daemonSlewNanos;
        }

        @Override
        public long getRawMonotonicNanos() {
            return trueNanos - monotonicOriginNanos;
        }

        void setOffsetMillis(long offsetMillis) {
            wallOffsetNanos = offsetMillis * MILLISECOND_NANOS;
        }

        /** Advances the wall and monotonic clocks but not the raw clock, as a time daemon does. */
        void slewByDaemon(long millis) {
            wallOffsetNanos += millis * MILLISECOND_NANOS;
            daemonSlewNanos += millis * MILLISECOND_NANOS;
        }

        /** Advances all three clocks, as a faulty oscillator does. */
        void slewClocks(long millis) {
            wallOffsetNanos += millis * MILLISECOND_NANOS;
            monotonicOriginNanos -= millis * MILLISECOND_NANOS;
        }

        void stopProcess() {
            isRunning = false;
        }

        void restartProcess() {
            isRunning = true;
            monotonicOriginNanos = trueNanos - 1;
            guard = new ClockGuard(this);
            ntpSamples = new NtpSamples(ntpOffsetsMillis.length);
            monitor = new ClockMonitor(nodeId, this, ntpSamples, guard);
        }

        private void runProbeRound() {
            scheduleTask(PROBE_INTERVAL_NANOS, this::runProbeRound);
            if (isSuspended) {
                return;
            }
            for (int index = 0; isNtpReachable && index < ntpOffsetsMillis.length; index++) {
                long serverNanos = trueNanos + ntpOffsetsMillis[index] * MILLISECOND_NANOS;
                long uncertaintyNanos = uncertaintyNanosByNtpServer.getOrDefault(index, MILLISECOND_NANOS);
                if (!stoppedNtpServers.contains(index)) {
                    ntpSamples.recordSample(
                            index, new TimeEstimate(getMonotonicNanos(), serverNanos, uncertaintyNanos));
                }
            }
            monitor.updateReference(nodeIdsBySite);
            nodes.stream()
                    .filter(peer -> peer != this && peer.isRunning && !peer.isSuspended)
                    .forEach(this::sendProbe);
        }

        private void sendProbe(Node peer) {
            boolean isRemote = name.charAt(0) != peer.name.charAt(0);
            if (isRemote && (name.charAt(0) == isolatedSite || peer.name.charAt(0) == isolatedSite)) {
                return;
            }
            long delayNanos = isRemote ? 35 * MILLISECOND_NANOS : MILLISECOND_NANOS / 10;
            long sentNanos = getMonotonicNanos();
            ClockMonitor sender = monitor;
            long earliestReferenceNanos = monitor.readEarliestReferenceNanos();
            scheduleTask(delayNanos, () -> {
                peer.monitor.recordProbe(nodeId, earliestReferenceNanos);
                ClockReading reading = peer.monitor.readClocks();
                scheduleTask(
                        delayNanos + (isRemote ? replyLagNanos : 0),
                        () -> sender.recordReply(peer.nodeId, sentNanos, reading));
            });
        }
    }

    ClockCluster(long[]... offsetsMillisBySite) {
        for (long[] offsetsMillis : offsetsMillisBySite) {
            List<Integer> nodeIds = new ArrayList<>();
            for (long offsetMillis : offsetsMillis) {
                Node node =
                        new Node(Character.toString('a' + nodeIdsBySite.size()) + (nodeIds.size() + 1), offsetMillis);
                nodes.add(node);
                nodeIds.add(node.nodeId);
                scheduleTask(node.nodeId * MILLISECOND_NANOS, node::runProbeRound);
            }
            nodeIdsBySite.add(nodeIds);
        }
    }

    Node getNode(String name) {
        return nodes.stream().filter(node -> node.name.equals(name)).findFirst().orElseThrow();
    }

    long getTrueNanos() {
        return trueNanos;
    }

    void isolateSite(char site) {
        isolatedSite = site;
    }

    /** Lets {@code duration} pass while the processes and all clocks of {@code site} are frozen. */
    void suspendSite(char site, Duration duration) {
        List<Node> siteNodes =
                nodes.stream().filter(node -> node.name.charAt(0) == site).toList();
        siteNodes.forEach(node -> node.isSuspended = true);
        advanceTime(duration);
        for (Node node : siteNodes) {
            node.slewClocks(-duration.toMillis());
            node.isSuspended = false;
        }
    }

    void healPartition() {
        isolatedSite = 0;
    }

    /** Delays replies between sites, but not probes: the worst case for an estimate from a round trip. */
    void setReplyLagMillis(long lagMillis) {
        replyLagNanos = lagMillis * MILLISECOND_NANOS;
    }

    void restartWithNtpServers(long... serverOffsetsMillis) {
        for (Node node : nodes) {
            node.ntpOffsetsMillis = serverOffsetsMillis;
            node.restartProcess();
        }
    }

    /** Moves the clocks and the NTP servers of {@code site} alone. */
    void setSiteOffset(char site, long offsetMillis) {
        nodes.stream().filter(node -> node.name.charAt(0) == site).forEach(node -> {
            node.ntpOffsetsMillis = new long[] {offsetMillis};
            node.setOffsetMillis(offsetMillis);
        });
    }

    void setNtpUncertainty(int serverIndex, Duration uncertainty) {
        uncertaintyNanosByNtpServer.put(serverIndex, uncertainty.toNanos());
    }

    void stopNtpServer(int serverIndex) {
        stoppedNtpServers.add(serverIndex);
    }

    void advanceTime(Duration duration) {
        long endNanos = trueNanos + duration.toNanos();
        while (tasks.element().dueNanos() <= endNanos) {
            Task task = tasks.remove();
            trueNanos = task.dueNanos();
            task.action().run();
        }
        trueNanos = endNanos;
    }

    /** Returns the names of the running nodes that fail the clock check. */
    List<String> getFailingNodes() {
        return nodes.stream()
                .filter(node -> node.isRunning && !node.guard.mayStamp())
                .map(node -> node.name)
                .toList();
    }

    private void scheduleTask(long delayNanos, Runnable action) {
        tasks.add(new Task(trueNanos + delayNanos, taskCount++, action));
    }
}
