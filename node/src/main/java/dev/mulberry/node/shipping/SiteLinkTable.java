package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;

/** The link statuses of the shards that a node leads. Shard loops publish them, and any thread may read. */
public final class SiteLinkTable {
    /** The name under which a node's status lists {@link #getStatuses}. */
    public static final String STATUS_SECTION = "site_links";

    private final Map<Integer, List<SiteLinkStatus>> statusesByShard = new ConcurrentSkipListMap<>();

    /** Returns one status for each led shard and other site, in ascending order of shard id. */
    public List<SiteLinkStatus> getStatuses() {
        return statusesByShard.values().stream().flatMap(List::stream).toList();
    }

    /** Returns sentences that tell an operator what is wrong with the links, and what to do. */
    public List<String> listProblems() {
        Map<String, Set<Integer>> shardIdsByProblem = new TreeMap<>();
        for (SiteLinkStatus status : getStatuses()) {
            describeProblem(status)
                    .ifPresent(problem -> shardIdsByProblem
                            .computeIfAbsent(problem, _ -> new TreeSet<>())
                            .add(status.shardId()));
        }
        return shardIdsByProblem.entrySet().stream()
                .map(entry -> entry.getValue().size() + " of its shards " + entry.getKey())
                .toList();
    }

    void publishStatuses(int shardId, List<SiteLinkStatus> statuses) {
        statusesByShard.put(shardId, statuses);
    }

    private static Optional<String> describeSlowLink(SiteLinkStatus status, String site) {
        boolean hasLongRoundTrip = status.roundTripNanos() > ImportLag.MAX_LAG_NANOS;
        if (status.route() != SiteLinkStatus.Route.DIRECT || !(hasLongRoundTrip || status.deliveryDelayed())) {
            return Optional.empty();
        }
        String symptom = hasLongRoundTrip
                ? "have a round trip of over %s s to site %s, which delays cancels and confirmations."
                        .formatted(ImportLag.MAX_LAG_SECONDS, site)
                : "take over %s s to deliver events to site %s, which delays quota transfers and final cancels."
                        .formatted(ImportLag.MAX_LAG_SECONDS, site);
        return Optional.of(symptom + " Check the link's bandwidth.");
    }

    private static Optional<String> describeProblem(SiteLinkStatus status) {
        String site = NodeId.formatSiteName(status.site());
        return switch (status.condition()) {
            case HEALTHY ->
                status.route() == SiteLinkStatus.Route.RELAYED
                        ? Optional.of("reach site " + site + " only through the third site. Repair the direct link.")
                        : describeSlowLink(status, site);
            case UNREACHABLE ->
                Optional.of(
                        status.route() == SiteLinkStatus.Route.NONE
                                ? "have no contact with site " + site + "."
                                : "are exchanging a backlog with site " + site
                                        + ", which ends by itself, or that site cannot log events. If this lasts, check its disks and clocks.");
            case FUTURE_TIMESTAMP ->
                Optional.of("delay events of site " + site
                        + " that are stamped in the future. Compare the sites' clocks and NTP servers.");
            case ARCHIVE_MISSING ->
                Optional.of(
                        "lack archived events that the replacement of site " + site
                                + " needs. Copy the files under archive/ from a backup or from other nodes into this node's archive/.");
            case DIVERGED ->
                Optional.of("reject the log of site " + site + ", which was rolled back. Run `mulberry site retire "
                        + site + "`.");
            case RETIRED ->
                status.cutoffIndexes().size() <= status.incarnation()
                        ? Optional.of("need the third site to close the log of retired site " + site + ".")
                        : Optional.empty();
            case LOCAL_SITE_ROLLED_BACK ->
                Optional.of(
                        "lack events or a start that other sites have recorded, and fill nothing. Restore the current disks while all nodes of the site are stopped, or retire this site from another one.");
            case LOCAL_SITE_RETIRED -> Optional.of("belong to a retired site and fill nothing. Stop the node.");
        };
    }
}
