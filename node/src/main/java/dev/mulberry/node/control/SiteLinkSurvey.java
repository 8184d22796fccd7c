package dev.mulberry.node.control;

import dev.mulberry.engine.ledger.PendingRequests;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shipping.SiteLinkStatus;
import dev.mulberry.node.shipping.SiteLinkTable;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What the shard leaders of {@code nodes} report about their links to the other sites. */
record SiteLinkSurvey(int shardCount, List<NodeStatus> nodes) {
    /** Returns the reason why the other two sites cannot close the logs of {@code target} now, if there is one. */
    Optional<String> findRetirementObstacle(int target) {
        int first = Sites.getFirstPeer(target);
        int second = Sites.getSecondPeer(target);
        return nodes.stream()
                .flatMap(node -> findReleaseObstacle(
                        NodeId.getSite(NodeId.parseName(node.node())),
                        ControlJson.convertValue(
                                node.sections().getOrDefault(RulesNegotiator.MAX_VERSION_SECTION, 0), Integer.class))
                        .stream())
                .findFirst()
                .or(() -> findVoteObstacle(first, second))
                .or(() -> findVoteObstacle(second, first));
    }

    /** Returns the reason why a survivor whose release has {@code maxRulesVersion} must not retire a site, if any. */
    static Optional<String> findReleaseObstacle(int site, long maxRulesVersion) {
        String siteName = NodeId.formatSiteName(site);
        return maxRulesVersion >= PendingRequests.SETTLEMENT_RULES_VERSION
                ? Optional.empty()
                : Optional.of("site " + siteName + " has a node with a release before 0.7.1, whose rules can leave sold"
                        + " quantity out of the quantity in doubt. Upgrade site " + siteName
                        + ", and repeat the command");
    }

    /**
     * Returns the reason why retiring {@code target} may give up history, if neither other site has all of a shard's.
     * Archived events do not count while the other site still needs them, because their files may be gone.
     */
    Optional<String> findHistoryLoss(int target) {
        List<SiteLinkStatus> links = nodes.stream()
                .flatMap(SiteLinkSurvey::streamLinks)
                .filter(link -> link.localSite() != target)
                .toList();
        long completeShardCount = links.stream()
                .filter(link -> !link.historyIncomplete()
                        && links.stream()
                                .noneMatch(other -> other.shardId() == link.shardId() && other.needsArchiveOf(link)))
                .map(SiteLinkStatus::shardId)
                .distinct()
                .count();
        return completeShardCount == shardCount
                ? Optional.empty()
                : Optional.of("neither has the whole history of " + (shardCount - completeShardCount) + " of "
                        + shardCount + " shards outside its archive, so site " + NodeId.formatSiteName(target)
                        + " may have the only copy. Keep it running until one of them has fetched the events that"
                        + " `mulberry status` names or, if it is lost for good, give --accept-history-loss");
    }

    boolean areLogsClosed(int site, int incarnation) {
        return SiteLinkStatus.areLogsClosed(
                nodes.stream().flatMap(SiteLinkSurvey::streamLinks).toList(), shardCount, site, incarnation);
    }

    /** A new leader learns of a rollback only from an answer of {@code otherVoter}, which a direct route implies. */
    private Optional<String> findVoteObstacle(int voter, int otherVoter) {
        long votingShardCount = nodes.stream()
                .filter(node -> node.clock().mayStamp())
                .flatMap(SiteLinkSurvey::streamLinks)
                .filter(link -> link.localSite() == voter
                        && link.site() == otherVoter
                        && link.route() == SiteLinkStatus.Route.DIRECT
                        && link.condition().isLocalLogValid()
                        && !link.importBlocked())
                .map(SiteLinkStatus::shardId)
                .distinct()
                .count();
        return votingShardCount == shardCount
                ? Optional.empty()
                : Optional.of("site " + NodeId.formatSiteName(voter) + " cannot vote on "
                        + (shardCount - votingShardCount) + " of " + shardCount
                        + " shards: it is rolled back, has full or hung disks, or lacks a leader, a valid clock or a direct link to site "
                        + NodeId.formatSiteName(otherVoter));
    }

    private static Stream<SiteLinkStatus> streamLinks(NodeStatus node) {
        return Stream.of(ControlJson.convertValue(
                node.sections().getOrDefault(SiteLinkTable.STATUS_SECTION, List.of()), SiteLinkStatus[].class));
    }
}
