package dev.mulberry.node.shipping;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.site.Sites;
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

    /**
     * Returns the index of {@code origin} through which {@code shard} may report events as committed. A report confirms
     * them, so it excludes those that are here only as adopted state and that no second site is known to have.
     */
    static long findConfirmableIndex(Shard shard, int origin) {
        ShardEngine engine = shard.getEngine();
        int localSite = shard.getNodeContext().getSite();
        // Only the snapshot of a sole survivor can have such events.
        if (!shard.isInInitialImport()
                || origin == localSite
                || isRetired(engine, origin)
                || !isRetired(engine, Sites.getThirdSite(localSite, origin))) {
            return engine.getLastIndex(origin);
        }
        int incarnation = engine.getIncarnation(origin);
        long confirmedIndex = Math.max(
                incarnation == 0 ? 0 : engine.getCutoffIndex(origin, incarnation - 1),
                Math.max(
                        engine.getImportedIndex(Sites.getFirstPeer(origin), origin),
                        engine.getImportedIndex(Sites.getSecondPeer(origin), origin)));
        return shard.getHistory().getLog(origin).getGaps().stream()
                .filter(gap -> gap.last().index() > confirmedIndex)
                .mapToLong(gap -> Math.max(confirmedIndex, gap.previous().index()))
                .findFirst()
                .orElse(engine.getLastIndex(origin));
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

    private static boolean isRetired(ShardEngine engine, int site) {
        return engine.getShipping().isRetired(site, engine.getIncarnation(site));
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
                .filter(origin -> !isRetired(engine, origin))
                .allMatch(origin -> findConfirmableIndex(shard, origin) == engine.getLastIndex(origin)
                        && engine.getLastIndex(origin) >= requiredIndexes[link.getSite()][origin]
                        && !LogProgress.isBacklog(
                                engine.getLastTimestamp(origin),
                                link.getView(origin).log().committedTimestamp()));
    }
}
