package dev.mulberry.node.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipRepairTest {
    @Test
    void groupsWithTooFewVotersAreReportedAndGrow() {
        ModelSite site = new ModelSite(5, 5);
        site.groups.forEach(group -> group.voters.removeLast());
        site.runForSeconds(1);
        assertThat(site.monitor.listProblems()).singleElement().asString().contains("65 groups", "replica_count 5");

        site.runForSeconds(100);

        assertThat(site.groups).allMatch(group -> group.voters.size() == 5);
        assertThat(site.monitor.listProblems()).isEmpty();
    }

    @Test
    void replicasMoveOnlyToNodesWithSpaceForTheirHistory() {
        ModelSite site = new ModelSite(3, 3);
        site.setNodeCount(4);
        site.spareBytesByNodeId.put(4, ModelSite.HISTORY_BYTES - 1);
        site.setState(1, NodeState.REMOVED);

        site.runForSeconds(30);

        assertThat(site.groups.subList(0, 64)).allMatch(group -> group.voters.contains(1) && group.learners.isEmpty());
        assertThat(site.monitor.listProblems()).singleElement().asString().contains("64 shards", "disk space");

        site.incompleteNodeIds.add(4);
        site.spareBytesByNodeId.put(4, 2 * ModelSite.HISTORY_BYTES);
        site.runForSeconds(30);

        assertThat(site.groups).filteredOn(group -> group.learners.contains(4)).hasSize(2);
    }

    @Test
    void lostVoterOfASiteThatIsFetchingIsReplacedOnceItIsRemoved() {
        ModelSite site = new ModelSite(3, 3);
        site.setNodeCount(4);
        site.incompleteNodeIds.addAll(List.of(1, 2, 3, 4));
        site.stopNode(1);

        site.runForSeconds(1000, 5);
        assertThat(site.groups.subList(0, 64)).allMatch(group -> group.voters.contains(1));

        site.setState(1, NodeState.REMOVED);
        site.runForSeconds(100);
        assertThat(site.groups).noneMatch(group -> group.voters.contains(1));
    }

    @Test
    void twoIndependentGroupsOfOneShardAreReported() {
        ModelSite site = new ModelSite(6, 3);
        site.duplicateGroups.add(new ModelSite.Group(0, new int[] {4, 5, 6}));

        site.surveySite();

        assertThat(site.monitor.listProblems()).singleElement().asString().contains("[a1, a2, a3]", "[a4, a5, a6]");
    }

    @Test
    void onlyANewNodeAwaitsMovesThatAFullDiskBlocks() {
        ModelSite site = new ModelSite(3, 3);
        site.setNodeCount(4);
        site.fullDiskNodeIds.add(2);

        site.runForSeconds(200);

        assertThat(site.getPlacements()).extracting(NodePlacement::settled).containsExactly(true, false, true, false);
    }

    @Test
    void addedNodeIsNotSettledWhileARestartedNodeDelaysItsShare() {
        ModelSite site = new ModelSite(3, 3);
        site.setNodeCount(4);
        site.runForSeconds(6);
        site.stoppedNodeIds.add(2);
        site.runForSeconds(2);
        site.stoppedNodeIds.clear();
        site.runForSeconds(5);

        assertThat(site.getPlacements().getLast().replicaCount()).isZero();
        assertThat(site.getPlacements().getLast().settled()).isFalse();
        site.runForSeconds(200);
        assertThat(site.getPlacements().getLast().settled()).isTrue();
    }
}
