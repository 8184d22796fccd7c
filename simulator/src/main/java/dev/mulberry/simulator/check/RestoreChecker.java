package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.backup.Manifest;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.history.IndexAndHash;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Checks a backup against the lost venue's logs, and the restored venue against the backup. */
public final class RestoreChecker {
    private record LogKey(int shard, int origin) {}

    private final Manifest manifest;
    private final Set<RequestKey> newPostings = new HashSet<>();

    /** {@code manifest} is that of the last increment before the restore. */
    public RestoreChecker(Manifest manifest) {
        this.manifest = manifest;
    }

    /** Demands that each log of the backup is a prefix of a committed one, and ends outside a match. */
    public void checkBackup(CommittedLogs logs) {
        Map<LogKey, CommittedEvent> lastEvents = new HashMap<>();
        for (CommittedEvent committed : logs.getEvents()) {
            LogKey key = new LogKey(committed.id().shard(), committed.id().origin());
            if (getEnd(key).equals(new IndexAndHash(committed.getIndex(), committed.runningHash()))) {
                lastEvents.put(key, committed);
            }
        }
        for (CommittedEvent committed : logs.getEvents()) {
            CommittedEvent last = lastEvents.get(
                    new LogKey(committed.id().shard(), committed.id().origin()));
            require(
                    last == null || !continuesMatch(last, committed),
                    "the backup ends with %s, and lacks %s of the same match",
                    last,
                    committed);
        }
        for (int shard = 0; shard < manifest.shards().size(); shard++) {
            for (int origin = 0; origin < manifest.siteCount(); origin++) {
                LogKey key = new LogKey(shard, origin);
                require(
                        getEnd(key).index() == 0 || lastEvents.containsKey(key),
                        "no site has committed the end %s of the backup's %s",
                        getEnd(key),
                        key);
            }
        }
    }

    /** Sees the events that follow the restore. */
    public ShardService createReplicaObserver(Shard shard) {
        return new ShardObserver() {
            @Override
            public void onEvent(int origin, long index, long runningHash, Event event) {
                if (index > getEnd(new LogKey(shard.getShardId(), origin)).index()) {
                    checkNewEvent(event);
                }
            }
        };
    }

    /**
     * Names a shard that is not halted, or that still has a posting, a waiting order or a pending request of the lost
     * venue.
     */
    public Optional<String> findUnfinishedShard(Cluster cluster) {
        for (int site = 0; site < manifest.siteCount(); site++) {
            for (int shard = 0; shard < manifest.shards().size(); shard++) {
                Optional<SimulatedNode> leader = cluster.findLeader(site, shard);
                if (leader.isEmpty() || !isFinished(leader.get().getShard(shard).getEngine())) {
                    return Optional.of("shard " + shard + " of site " + site + " has not finished the restore");
                }
            }
        }
        return Optional.empty();
    }

    /** Demands that clients are told to void exactly the events after the backup. */
    public void checkCutoffs(Cluster cluster) {
        for (int shard = 0; shard < manifest.shards().size(); shard++) {
            ShardEngine engine =
                    cluster.findLeader(0, shard).orElseThrow().getShard(shard).getEngine();
            for (int origin = 0; origin < manifest.siteCount(); origin++) {
                long endIndex = getEnd(new LogKey(shard, origin)).index();
                int incarnation = engine.getIncarnation(origin);
                require(
                        engine.getCutoffIndex(origin, incarnation - 1) == endIndex
                                && engine.getIncarnationAt(origin, endIndex + 1) == incarnation,
                        "incarnation %d of origin %d in shard %d does not start after index %d",
                        incarnation,
                        origin,
                        shard,
                        endIndex);
            }
        }
    }

    private void checkNewEvent(Event event) {
        if (event.getType() == EventType.POSTED) {
            newPostings.add(new RequestKey(event.getAccountId(), event.getRequestId()));
        }
        require(
                event.getType() != EventType.FILL
                        || newPostings.contains(
                                new RequestKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID))),
                "the restored venue sells what the lost one may have sold: %s",
                event);
    }

    private IndexAndHash getEnd(LogKey key) {
        return manifest.shards().get(key.shard()).logs().get(key.origin()).end();
    }

    private static boolean isFinished(ShardEngine engine) {
        return engine.getControls().isHalted(Protocol.ALL_INSTRUMENTS)
                && engine.getQueries().getPostingCount()
                                + engine.getQueries().getWaitingOrderCount()
                                + engine.getQueries().getPendingRequestCount()
                        == 0;
    }

    private static boolean continuesMatch(CommittedEvent last, CommittedEvent next) {
        return next.id().position() == last.id().position() + 1
                && last.event().getType() == EventType.FILL
                && next.event().getType() == EventType.FILL
                && next.event().getAccountId() == last.event().getAccountId()
                && next.event().getRequestId() == last.event().getRequestId()
                && next.event().getWallNanos() == last.event().getWallNanos();
    }
}
