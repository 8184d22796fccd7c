package dev.mulberry.node.feed;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Protocol;

/** What a shard's leader tells dealers about the other sites, with one bit for each site. */
final class SiteMasks {
    private SiteMasks() {}

    static short findUnreachableSites(Shard shard) {
        int siteMask = 0;
        for (int site = 0; site < shard.getNodeContext().getTopology().getSiteCount(); site++) {
            siteMask |= shard.getEngine().getShipping().isReachable(site) ? 0 : 1 << site;
        }
        return (short) siteMask;
    }

    /**
     * Like {@link #findUnreachableSites}, without a retired site whose log is closed, because that has no more events.
     */
    static short findUnreachableActiveSites(Shard shard) {
        int siteMask = 0;
        for (int site : Protocol.listSites(findUnreachableSites(shard))) {
            siteMask |= isLogOpen(shard.getEngine(), site) ? 1 << site : 0;
        }
        return (short) siteMask;
    }

    /**
     * Returns the sites that can still fill, and have not acknowledged the event of {@code origin} at {@code index}.
     * The index 0 is that of a cancel's early acceptance, of which no other site is known to have an event.
     */
    static short findPendingSites(Shard shard, int origin, long index) {
        ShardEngine engine = shard.getEngine();
        int siteMask = 0;
        for (int site = 0; site < shard.getNodeContext().getTopology().getSiteCount(); site++) {
            long heldIndex = site == shard.getNodeContext().getSite()
                    ? engine.getLastIndex(origin)
                    : engine.getImportedIndex(site, origin);
            boolean mayLackEvent = index == 0 ? site != shard.getNodeContext().getSite() : heldIndex < index;
            siteMask |= isLogOpen(engine, site) && mayLackEvent ? 1 << site : 0;
        }
        return (short) siteMask;
    }

    private static boolean isLogOpen(ShardEngine engine, int site) {
        return engine.getCutoffIndex(site, engine.getIncarnation(site)) == ShardEngine.NO_CUTOFF;
    }
}
