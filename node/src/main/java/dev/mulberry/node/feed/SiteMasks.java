package dev.mulberry.node.feed;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.shard.Shard;

/** What a shard's leader tells dealers about the other sites, with one bit for each site. */
final class SiteMasks {
    private SiteMasks() {}

    static short findUnreachableSites(Shard shard) {
        int siteMask = 0;
        for (int site = 0; site < shard.getNodeContext().getTopology().getSiteCount(); site++) {
            siteMask |= shard.getEngine().isReachable(site) ? 0 : 1 << site;
        }
        return (short) siteMask;
    }

    /** Returns the sites that can still fill, and have not acknowledged the event of {@code origin} at {@code index}. */
    static short findPendingSites(Shard shard, int origin, long index) {
        ShardEngine engine = shard.getEngine();
        int siteMask = 0;
        for (int site = 0; site < shard.getNodeContext().getTopology().getSiteCount(); site++) {
            long heldIndex = site == shard.getNodeContext().getSite()
                    ? engine.getLastIndex(origin)
                    : engine.getImportedIndex(site, origin);
            boolean isLogOpen = engine.getCutoffIndex(site, engine.getIncarnation(site)) == ShardEngine.NO_CUTOFF;
            siteMask |= isLogOpen && heldIndex < index ? 1 << site : 0;
        }
        return (short) siteMask;
    }
}
