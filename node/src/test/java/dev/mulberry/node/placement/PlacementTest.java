package dev.mulberry.node.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.mulberry.node.placement.codec.Action;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
    private static final int SETTLE_SECONDS = 200;
    private static final int REPLICA_SETTLE_SECONDS = 7200;

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 7, 12, 16})
    void newSiteWithAnEvenLoadMovesNothing(int nodeCount) {
        ModelSite site = new ModelSite(nodeCount, 3);
        assertThat(site.runForSeconds(30)).isEmpty();

        site.applyPeakLoad(0);
        assertThat(site.runForSeconds(SETTLE_SECONDS)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void hotShardGetsItsOwnLoopWhileItsBacklogSaturatesItsNode(int initialLoadDivisor) {
        ModelSite site = new ModelSite(3, 3);
        site.applyPeakLoad(0.3);
        site.catchingUpNodeIds.add(1);
        assertThat(site.runForSeconds(30)).isEmpty();

        // The shard may apply only part of its load while it shares the loop.
        site.saturatedNodeIds.add(1);
        site.groups.getFirst().bytesPerSecond /= initialLoadDivisor;
        site.runForSeconds(10);
        site.groups.getFirst().bytesPerSecond *= initialLoadDivisor;
        site.runForSeconds(10);

        assertThat(site.groups.subList(1, 64)).noneMatch(group -> group.leaderId == 1 && group.id % 2 == 0);
    }

    @Test
    void backlogNearTheKnownLoadMovesNothingOnASaturatedNode() {
        ModelSite site = new ModelSite(3, 3);
        site.applyPeakLoad(0.3);
        site.runForSeconds(SETTLE_SECONDS);

        site.catchingUpNodeIds.add(1);
        site.saturatedNodeIds.add(1);
        // With the model's noise of 30%, samples reach 1.95 times the known load.
        site.groups.subList(0, 8).forEach(group -> group.bytesPerSecond *= 1.5);

        assertThat(site.runForSeconds(60)).isEmpty();
    }

    @Test
    void nodeThatRefusesLeadershipsDoesNotBlockTheMovesToAnother() {
        ModelSite site = new ModelSite(3, 3);
        site.groups.forEach(group -> group.leaderId = 1);
        site.warmingNodeIds.add(3);

        assertThat(site.runForSeconds(60)).noneMatch(step -> step.subjectId() == 3);
        assertThat(site.getPlacements().get(1).leaderCount()).isGreaterThan(28);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 16})
    void otherShardsMakeRoomForAHotShard(int nodeCount) {
        ModelSite site = new ModelSite(nodeCount, 3);
        NodePlacement before = site.getPlacements().getFirst();
        site.applyPeakLoad(0.3);

        assertThat(site.runForSeconds(SETTLE_SECONDS)).noneMatch(step -> step.group() == 0);
        assertThat(site.runForSeconds(REPLICA_SETTLE_SECONDS)).noneMatch(step -> step.group() == 0);
        assertThat(site.getPlacements().getFirst().leaderCount()).isLessThan(before.leaderCount() * 4 / 5);
        assertThat(site.runForSeconds(SETTLE_SECONDS)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 16})
    void leadershipsLeaveAHotShardsNodeBeforeReplicasMove(int nodeCount) {
        ModelSite site = new ModelSite(nodeCount, 3);
        NodePlacement before = site.getPlacements().getFirst();
        site.applyPeakLoad(0.3);

        site.runForSeconds(SETTLE_SECONDS);

        assertThat(site.getPlacements().getFirst().leaderCount()).isLessThan(before.leaderCount() * 4 / 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 9, 10, 11, 12, 13, 14, 15, 16})
    void leadershipsDoNotReturnToAHotShardsNode(int nodeCount) {
        ModelSite site = new ModelSite(nodeCount, 3);
        site.applyPeakLoad(0.3);

        assertThat(site.runForSeconds(SETTLE_SECONDS))
                .filteredOn(step -> step.action() == Action.TRANSFER_LEADERSHIP)
                .isNotEmpty()
                .noneMatch(step -> step.subjectId() == 1);
    }

    @ParameterizedTest
    @CsvSource({"3, 4, 3", "3, 6, 3", "3, 16, 3", "5, 8, 5", "1, 2, 1"})
    void addedNodesTakeTheirShare(int oldNodeCount, int newNodeCount, int replicaCount) {
        ModelSite site = new ModelSite(oldNodeCount, replicaCount);
        site.applyPeakLoad(0);
        site.setNodeCount(newNodeCount);
        List<Step> steps = site.runForSeconds(SETTLE_SECONDS);

        double leaderShare = (double) site.groups.size() / newNodeCount;
        double replicaShare = leaderShare * replicaCount;
        assertThat(site.getPlacements()).allSatisfy(placement -> {
            assertThat((double) placement.replicaCount()).isCloseTo(replicaShare, within(1.5 + replicaShare / 5));
            assertThat((double) placement.leaderCount()).isCloseTo(leaderShare, within(1.5 + leaderShare / 5));
            assertThat(placement.settled()).isTrue();
        });
        assertThat(steps)
                .filteredOn(step -> step.action() == Action.ADD_LEARNER)
                .hasSizeLessThanOrEqualTo((int) (replicaShare * (newNodeCount - oldNodeCount)));
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 12})
    void replicasFollowALastingLoadButNeitherAnOpenNorAPause(int nodeCount) {
        ModelSite site = new ModelSite(nodeCount, 3);
        long initialReplicaCount = site.getPlacements().getFirst().replicaCount();

        site.applyPeakLoad(0.3);
        assertThat(site.runForSeconds(90)).isNotEmpty().allMatch(step -> step.action() == Action.TRANSFER_LEADERSHIP);

        site.runForSeconds(REPLICA_SETTLE_SECONDS, 30);
        assertThat(site.getPlacements().getFirst().replicaCount()).isLessThan(initialReplicaCount);

        site.groups.forEach(group -> group.bytesPerSecond = 0);
        assertThat(site.runForSeconds(300)).allMatch(step -> step.action() == Action.TRANSFER_LEADERSHIP);
    }

    @Test
    void replicasLeaveASaturatedNodeAtOnce() {
        ModelSite site = new ModelSite(12, 3);
        long initialReplicaCount = site.getPlacements().getFirst().replicaCount();
        site.applyPeakLoad(0.3);
        site.saturatedNodeIds.add(1);

        site.runForSeconds(60);

        assertThat(site.getPlacements().getFirst().replicaCount()).isLessThan(initialReplicaCount / 2);
        assertThat(site.runForSeconds(SETTLE_SECONDS)).isEmpty();
    }

    @Test
    void hotShardGetsItsLoopWhileTheNodesOtherLoopKeepsLeading() {
        ModelSite site = new ModelSite(3, 3);
        site.applyPeakLoad(0.3);

        assertThat(site.runForSeconds(SETTLE_SECONDS)).isNotEmpty().allMatch(step -> step.group() % 2 == 0);
    }

    @Test
    void removedNodeGivesUpEveryReplica() {
        ModelSite site = new ModelSite(5, 3);
        site.setState(1, NodeState.REMOVED);
        site.runForSeconds(SETTLE_SECONDS);

        assertThat(site.getPlacements().getFirst().replicaCount()).isZero();
        assertThat(site.groups).allMatch(group -> group.voters.size() == 3 && group.learners.isEmpty());
    }

    @Test
    void stoppedNodeKeepsItsReplicasForFifteenMinutes() {
        ModelSite site = new ModelSite(4, 3);
        site.stopNode(4);
        assertThat(site.runForSeconds(14 * 60)).allMatch(step -> step.action() == Action.TRANSFER_LEADERSHIP);

        site.runForSeconds(SETTLE_SECONDS);
        assertThat(site.getPlacements().getLast().replicaCount()).isZero();
    }

    @Test
    void restartedNodeLeadsAgainOnceItIsStable() {
        ModelSite site = new ModelSite(3, 3);
        site.stopNode(3);
        site.runForSeconds(30);
        site.stoppedNodeIds.clear();
        assertThat(site.runForSeconds(9)).isEmpty();

        site.runForSeconds(30);
        assertThat(site.getPlacements().getLast().leaderCount()).isGreaterThanOrEqualTo(18);
    }

    @Test
    void abandonsMovesToANodeThatStopped() {
        ModelSite site = new ModelSite(3, 3);
        site.setNodeCount(4);
        site.runForSeconds(11);
        assertThat(site.getPlacements().getLast().replicaCount()).isPositive();

        site.stopNode(4);
        site.runForSeconds(30);
        assertThat(site.getPlacements().getLast().replicaCount()).isZero();
    }

    @Test
    void refusesADrainThatWouldCostAMajority() {
        ModelSite site = new ModelSite(5, 5);
        site.stopNode(5);
        NodeCommands.requireSafeToStop(1, site.surveySite(), site.data);
        site.setState(1, NodeState.DRAINING);

        assertThatThrownBy(() -> NodeCommands.requireSafeToStop(2, site.surveySite(), site.data))
                .hasMessage(
                        "cannot drain a2: stopping it would leave 65 groups without a majority; draining, down or catching up: a1, a5");
    }

    @Test
    void refusesADrainBesideANodeWhoseCertificateHasExpired() {
        ModelSite site = new ModelSite(3, 3);
        site.expiredCertificateNodeIds.add(2);
        NodeCommands.requireSafeToStop(2, site.surveySite(), site.data);

        assertThatThrownBy(() -> NodeCommands.requireSafeToStop(3, site.surveySite(), site.data))
                .hasMessageContaining("cannot drain a3: the certificate of a2 has expired");
    }

    @Test
    void refusesToDrainTheNodesThatWillReplaceRemovedOnes() {
        ModelSite site = new ModelSite(5, 3);
        site.setState(4, NodeState.REMOVED);
        site.setState(5, NodeState.REMOVED);
        site.runForSeconds(120);
        site.setState(4, NodeState.ACTIVE);
        site.setState(5, NodeState.ACTIVE);
        site.setState(2, NodeState.REMOVED);
        site.setState(3, NodeState.REMOVED);
        NodeCommands.requireSafeToStop(1, site.surveySite(), site.data);
        site.setState(1, NodeState.DRAINING);

        assertThatThrownBy(() -> NodeCommands.requireSafeToStop(4, site.surveySite(), site.data))
                .hasMessageContaining("1 other nodes of its site are running and active, and its clients need 2");
    }

    @Test
    void refusesARemovalWithoutASpareNode() {
        ModelSite site = new ModelSite(4, 3);
        NodeCommands.requireSpareNodes(1, site.surveySite(), site.data);
        site.stopNode(4);

        assertThatThrownBy(() -> NodeCommands.requireSpareNodes(1, site.surveySite(), site.data))
                .hasMessageContaining("add a node first");
    }
}
