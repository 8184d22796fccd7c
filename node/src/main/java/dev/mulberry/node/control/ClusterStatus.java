package dev.mulberry.node.control;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of the {@code status} command: the cluster as one node sees it.
 *
 * @param venueHalted whether orders are refused, for any reason
 * @param phase {@code open}, {@code pre-open}, {@code closed} by the schedule or {@code halted}; null from release
 *     0.6.0
 * @param unreachableNodes the nodes that did not answer {@code reportingNode}
 * @param problems sentences that say what is wrong and what to do; empty for a healthy cluster
 */
public record ClusterStatus(
        String reportingNode,
        int shardCount,
        int instrumentCount,
        int accountCount,
        boolean venueHalted,
        @Nullable String phase,
        long haltedInstrumentCount,
        long disabledAccountCount,
        Map<String, String> settings,
        List<SiteRow> sites,
        List<NodeStatus> nodes,
        List<String> unreachableNodes,
        List<String> problems) {
    /**
     * One site.
     *
     * @param writer whether it writes instruments, accounts and policy
     * @param servingShardCount the shards whose leader takes orders
     */
    public record SiteRow(String site, int incarnation, boolean retired, boolean writer, int servingShardCount) {}
}
