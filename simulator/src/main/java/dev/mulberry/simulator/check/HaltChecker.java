package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.control.ControlLoop;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Checks that a halt works whenever a site can fill. A site's fills end within the manual's 10 s of losing its control
 * leader, and within 10 s of a halt of the venue reaching any of its nodes. The start of a node restarts the second
 * period, because its disk may be older than the halt.
 */
public final class HaltChecker {
    /** The 10 s, plus the error of a timestamp and the delay of a relayed announcement. */
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(11_500);

    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Samples are taken while a shard is polled. After a longer gap, the site may have had a control leader. */
    private static final long MAX_SAMPLE_GAP_NANOS = 3 * SAMPLE_INTERVAL_NANOS;

    private static final long NOT_HALTED = Long.MAX_VALUE;

    /** Times are true times. */
    private static final class SiteRecord {
        long lastSampleNanos;
        long lastControlLeaderNanos;
        long highestVersion;
        long haltedSinceNanos = NOT_HALTED;
    }

    private final Map<Integer, SiteRecord> recordsBySite = new HashMap<>();
    private final Scheduler scheduler;
    private final IntFunction<List<SimulatedNode>> siteNodeFinder;

    public HaltChecker(Scheduler scheduler, IntFunction<List<SimulatedNode>> siteNodeFinder) {
        this.scheduler = scheduler;
        this.siteNodeFinder = siteNodeFinder;
    }

    /** Call it when the node of {@code shard} starts. */
    public ShardService createReplicaObserver(Shard shard) {
        int site = shard.getNodeContext().getSite();
        SiteRecord record = getRecord(site);
        record.highestVersion = 0;
        record.haltedSinceNanos = NOT_HALTED;
        return new ShardObserver() {
            @Override
            public long poll(long nowNanos) {
                recordReferenceData(site, shard.getNodeContext().getReferenceData());
                sampleControlGroup(site);
                return Loop.NO_DEADLINE;
            }

            @Override
            public void onEvent(int origin, long index, long runningHash, Event event) {
                if (origin == site && event.getType() == EventType.FILL && shard.isLeader()) {
                    sampleControlGroup(site);
                    checkFill(site, event);
                }
            }
        };
    }

    private void recordReferenceData(int site, ReferenceData data) {
        SiteRecord record = getRecord(site);
        if (data.getVersion() > record.highestVersion) {
            record.highestVersion = data.getVersion();
            record.haltedSinceNanos =
                    data.isVenueHalted() ? Math.min(record.haltedSinceNanos, scheduler.getWallNanos()) : NOT_HALTED;
        }
    }

    private void sampleControlGroup(int site) {
        SiteRecord record = getRecord(site);
        long nowNanos = scheduler.getWallNanos();
        long gapNanos = nowNanos - record.lastSampleNanos;
        if (gapNanos >= SAMPLE_INTERVAL_NANOS) {
            record.lastSampleNanos = nowNanos;
            if (gapNanos > MAX_SAMPLE_GAP_NANOS || hasControlLeader(site)) {
                record.lastControlLeaderNanos = nowNanos;
            }
        }
    }

    private boolean hasControlLeader(int site) {
        return siteNodeFinder.apply(site).stream()
                .filter(SimulatedNode::isRunning)
                .map(node -> (ControlLoop) node.getNode().getLoop(Address.ofControl(node.getId())))
                .anyMatch(control -> control.getControlReplica().isLeader());
    }

    private void checkFill(int site, Event fill) {
        SiteRecord record = getRecord(site);
        long latestCauseNanos = fill.getTimestamp() - MAX_DELAY_NANOS;
        require(
                latestCauseNanos <= record.lastControlLeaderNanos || hasControlLeader(site),
                "site %s logged %s, but has had no control leader since %d",
                NodeId.formatSiteName(site),
                fill,
                record.lastControlLeaderNanos);
        require(
                latestCauseNanos <= record.haltedSinceNanos,
                "site %s logged %s, but has had a halt since %d",
                NodeId.formatSiteName(site),
                fill,
                record.haltedSinceNanos);
    }

    private SiteRecord getRecord(int site) {
        return recordsBySite.computeIfAbsent(site, _ -> new SiteRecord());
    }
}
