package dev.mulberry.node.shipping;

/**
 * What a shard's leader knows about one site.
 *
 * @param incarnation the newest incarnation that has been admitted
 * @param retired whether that incarnation has been retired
 * @param predecessorCutoffIndex where the previous incarnation's log ends, or 0 for the first incarnation
 * @param connected whether the leader exchanges heartbeats with the site and is able to import
 * @param reachable whether the leader's engine exchanges quota with the site, which it does not during a backlog
 * @param silent whether the site has been out of contact long enough to fence it; for the leader's own site, whether it
 *     is unable to log events
 * @param mayBeStale only for the leader's own site: whether a successor of the leader may have extended the log
 * @param log the leader's copy of the site's origin log
 */
record SiteProgress(
        int incarnation,
        boolean retired,
        long predecessorCutoffIndex,
        boolean connected,
        boolean reachable,
        boolean silent,
        boolean mayBeStale,
        LogProgress log) {
    static final SiteProgress UNKNOWN =
            new SiteProgress(0, false, 0, false, false, false, false, new LogProgress(0, 0, 0, 0, 0, false));

    boolean isRetired(int siteIncarnation) {
        return siteIncarnation < incarnation || (siteIncarnation == incarnation && retired);
    }
}
