package dev.mulberry.node.control;

import dev.mulberry.node.control.NodeStatus.ReplicaRow;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Turns the statuses of one site's nodes into sentences that tell an operator what is wrong and what to do. */
final class SiteDiagnosis {
    private final String site;
    private final int shardCount;
    private final List<NodeStatus> nodes;
    private final List<String> unreachableNodes;
    private final SiteLinkSurvey survey;

    SiteDiagnosis(String site, int shardCount, List<NodeStatus> allNodes, List<String> allUnreachableNodes) {
        this.site = site;
        this.shardCount = shardCount;
        this.survey = new SiteLinkSurvey(shardCount, allNodes);
        this.nodes =
                allNodes.stream().filter(node -> node.node().startsWith(site)).toList();
        this.unreachableNodes = allUnreachableNodes.stream()
                .filter(name -> name.startsWith(site))
                .toList();
    }

    int countServingShards() {
        return (int) nodes.stream()
                .filter(node ->
                        node.clock().mayStamp() && node.referenceDataVersion() > 0 && !node.controlLeaseExpired())
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.leader() && !replica.awaitingRollbackCheck() && replica.group() < shardCount)
                .mapToInt(ReplicaRow::group)
                .distinct()
                .count();
    }

    List<String> listProblems(SiteState state) {
        if (state.retired() && !survey.areLogsClosed(NodeId.parseSiteName(site), state.incarnation())) {
            return List.of(
                    "Site " + site
                            + " is retired, but the other sites have not closed its logs. Keep its data directories: they may hold the only copy of confirmed fills.");
        }
        if (state.retired()) {
            return List.of("Site " + site + " is retired. To replace it, run `mulberry site join " + site
                    + "` and start its nodes on new data directories.");
        }
        if (nodes.isEmpty()
                && survey.findRetirementObstacle(NodeId.parseSiteName(site)).isPresent()) {
            return List.of(
                    "Site " + site
                            + " does not answer, so its share of quota is stranded. Restore it: it cannot be retired until both other sites can log events.");
        }
        if (nodes.isEmpty()) {
            return List.of("Site " + site
                    + " does not answer, so its share of quota is stranded. Restore it or, only if it is lost for good, run `mulberry site retire "
                    + site + "`.");
        }
        List<String> problems = new ArrayList<>();
        int stalledCount = shardCount - countServingShards();
        if (stalledCount > 0) {
            problems.add("Site " + site + " takes no orders on " + stalledCount + " of " + shardCount + " shards.");
        }
        unreachableNodes.forEach(
                name -> problems.add(name + " does not answer. Start it, or check its network and its certificate."));
        for (NodeStatus node : nodes) {
            listNodeProblems(node).forEach(problem -> problems.add(node.node() + ": " + problem));
        }
        return problems;
    }

    private static List<String> listNodeProblems(NodeStatus node) {
        List<String> problems = new ArrayList<>();
        if (!node.clock().mayStamp()) {
            problems.add(node.clock().describeFailure());
        }
        if (node.diskNearlyFull()) {
            problems.add(
                    "its disk is nearly full, and the remaining space is reserved for cancels. Free or add space.");
        }
        if (node.referenceDataVersion() == 0) {
            problems.add("it admits no trader or dealer until the site's control group has a leader.");
        } else if (node.controlLeaseExpired()) {
            problems.add("it " + ControlLease.describeExpiry());
        }
        Map<String, Long> groupCountsByWait = node.replicas().stream()
                .flatMap(replica -> describeWait(node.node(), replica).stream())
                .collect(Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()));
        groupCountsByWait.forEach((wait, groupCount) -> problems.add(groupCount + " of its replicas " + wait));
        problems.addAll(node.problems());
        return problems;
    }

    private static Optional<String> describeWait(String name, ReplicaRow replica) {
        if (replica.awaitingRollbackCheck()) {
            return Optional.of(
                    "take only cancels until the other sites confirm that this site was not rolled back or, at a replacement, until the history is imported. If this lasts, restore the links, or retire a lost site.");
        }
        // The node itself lists the wait for an attestation, so that a site of an earlier release shows it too.
        if (replica.caughtUp() || replica.awaitingAttestation()) {
            return Optional.empty();
        }
        String attestCommand = "mulberry node attest " + name;
        return Optional.of(
                switch (replica.waitReason()) {
                    case RECOVERY_ANSWERS ->
                        "wait for " + String.join(" and ", replica.awaitedNodes())
                                + ". Start the missing nodes."
                                + (replica.logLost()
                                        ? ""
                                        : " If they are lost, and this disk is certainly no old copy, run `"
                                                + attestCommand + "`.");
                    case ATTESTATION ->
                        "cannot recover, because most members have empty, damaged or restored logs. Put their current data directories back, retire the site, or accept the loss of data with `"
                                + attestCommand + " --accept-data-loss`.";
                    case DIVERGED ->
                        "contradict their leader. Stop the node, empty its data directory and start it again. But keep it if the site was rolled back: it may be a current disk.";
                    case CONTACT, ELECTION, VERIFICATION ->
                        "know no leader. If this lasts, check that most nodes of the site are running and connected.";
                    case NONE, CATCH_UP, SNAPSHOT, LOG_REPLAY ->
                        "are catching up. Do not stop another node of the site until they finish.";
                });
    }
}
