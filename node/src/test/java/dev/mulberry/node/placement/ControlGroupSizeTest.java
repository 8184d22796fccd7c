package dev.mulberry.node.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControlGroupSizeTest {
    @ParameterizedTest
    @CsvSource({"3, 3, 3", "4, 3, 3", "5, 3, 5", "16, 3, 5", "6, 5, 5", "6, 1, 1"})
    void newSiteStartsWithItsVoters(int nodeCount, int replicaCount, int expectedVoterCount) {
        ModelSite site = new ModelSite(nodeCount, replicaCount);
        assertThat(getVoters(site)).hasSize(expectedVoterCount);

        site.runForSeconds(100);

        assertThat(getVoters(site)).hasSize(expectedVoterCount);
    }

    @Test
    void groupOfAnEarlierReleaseGrows() {
        ModelSite site = new ModelSite(6, 3);
        getVoters(site).removeAll(List.of(4, 5));

        site.runForSeconds(20);

        assertThat(getVoters(site)).hasSize(5);
        assertThat(site.groups).filteredOn(group -> group.voters.size() == 3).hasSize(64);
    }

    @Test
    void groupFollowsAdditionsDrainsAndRemovals() {
        ModelSite site = new ModelSite(3, 3);
        site.setNodeCount(6);
        site.runForSeconds(200);
        assertThat(getVoters(site)).hasSize(5);

        site.setState(2, NodeState.DRAINING);
        site.setState(3, NodeState.REMOVED);
        site.runForSeconds(200);
        assertThat(getVoters(site)).containsExactlyInAnyOrder(1, 2, 4, 5, 6);

        site.setState(2, NodeState.ACTIVE);
        site.setState(1, NodeState.REMOVED);
        site.runForSeconds(200);
        assertThat(getVoters(site)).hasSize(3).doesNotContain(1, 3);

        site.setState(3, NodeState.ACTIVE);
        site.runForSeconds(200);
        assertThat(getVoters(site)).containsExactlyInAnyOrder(2, 3, 4, 5, 6);
    }

    /** See journal/bugs/nodes/listed-node-leaves-four-control-voters.md. */
    @Test
    void groupSurvivesAZoneLossWhileAListedFifthNodeIsNotInstalled() {
        ModelSite site = new ModelSite("xyzx", 3);
        site.runForSeconds(100);
        assertThat(site.surveySite().zones().findCriticalZone(getVoters(site))).isEmpty();

        site.stoppedNodeIds.add(5);
        site.setZones("xyzxy");
        site.runForSeconds(100);

        assertThat(site.surveySite().zones().findCriticalZone(getVoters(site))).isEmpty();

        site.stoppedNodeIds.clear();
        site.runForSeconds(100);
        assertThat(getVoters(site)).hasSize(5);
    }

    @Test
    void groupDoesNotGrowWhileTheFifthNodeTakesNoReplica() {
        ModelSite site = new ModelSite(4, 3);
        site.fullDiskNodeIds.add(5);
        site.setNodeCount(5);

        assertThat(site.runForSeconds(100)).noneMatch(step -> step.group() == Topology.CONTROL_GROUP);
    }

    @Test
    void groupOfFourVotersShrinksIfTheFifthNodeStops() {
        ModelSite site = new ModelSite(5, 3);
        getVoters(site).remove(Integer.valueOf(5));
        site.stoppedNodeIds.add(5);

        site.runForSeconds(100);

        assertThat(getVoters(site)).hasSize(3);
    }

    @Test
    void lostVotersLeaveASiteOfFive() {
        ModelSite site = new ModelSite(5, 3);
        site.stoppedNodeIds.addAll(List.of(4, 5));

        site.runForSeconds(1000);

        assertThat(getVoters(site)).containsExactlyInAnyOrder(1, 2, 3);
    }

    private static List<Integer> getVoters(ModelSite site) {
        return site.groups.getLast().voters;
    }
}
