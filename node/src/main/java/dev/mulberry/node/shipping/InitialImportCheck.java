package dev.mulberry.node.shipping;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps a replacement from logging its first event before it has the whole history. Its join ends at the survivors'
 * votes, which they may have logged long before it started.
 */
final class InitialImportCheck {
    private final Shard shard;
    private final SiteLinkPair links;

    /**
     * By site and origin, the last index that the site had committed when it first answered this leadership. Null until
     * then.
     */
    private final long[][] requiredIndexes = new long[NodeId.MAX_SITE_COUNT][];

    InitialImportCheck(Shard shard, SiteLinkPair links) {
        this.shard = shard;
        this.links = links;
    }

    boolean isComplete() {
        if (!shard.isInInitialImport()) {
            return true;
        }
        ShardEngine engine = shard.getEngine();
        long nowNanos = shard.getLoopContext().getTimeSource().getMonotonicNanos();
        List<SiteLink> connectedLinks = links.toList().stream()
                .filter(link -> link.isConnected(engine, nowNanos))
                .toList();
        return !connectedLinks.isEmpty()
                && !SiteMembership.isJoining(engine, shard.getNodeContext().getSite())
                && connectedLinks.stream().allMatch(this::hasCaughtUpWith);
    }

    private boolean hasCaughtUpWith(SiteLink link) {
        if (requiredIndexes[link.getSite()] == null) {
            requiredIndexes[link.getSite()] = IntStream.range(0, NodeId.MAX_SITE_COUNT)
                    .mapToLong(origin -> link.getView(origin).log().committedIndex())
                    .toArray();
        }
        ShardEngine engine = shard.getEngine();
        return links.toList().stream()
                .mapToInt(SiteLink::getSite)
                .filter(origin -> !engine.getShipping().isRetired(origin, engine.getIncarnation(origin)))
                .allMatch(origin -> engine.getLastIndex(origin) >= requiredIndexes[link.getSite()][origin]
                        && !LogProgress.isBacklog(
                                engine.getLastTimestamp(origin),
                                link.getView(origin).log().committedTimestamp()));
    }
}
