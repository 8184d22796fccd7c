package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.raft.RaftStatus.RoleName;
import dev.mulberry.raft.RaftStatus.WaitReason;
import dev.mulberry.raft.codec.AppendDecoder;
import dev.mulberry.raft.codec.RecoveryRequestDecoder;
import dev.mulberry.raft.codec.TimeoutNowDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartRuleTest {
    private static final long SEVERAL_ELECTIONS_MILLIS = 5000;

    private TestCluster cluster = TestCluster.startGroup(3);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void scenario01ElectsNobodyWhileTheOnlyCopyOfAnEntryIsPartitioned(boolean wiped) {
        TestDisk oldDisk = wiped ? new TestDisk() : getNode(2).disk.copyDurable();
        long commandId = loseEntryOnNode2AndIsolateNode1(oldDisk);
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);

        assertThat(cluster.findLeader()).isEmpty();
        RaftStatus status = getNode(2).getStatus();
        assertThat(status.waitReason()).isEqualTo(WaitReason.RECOVERY_ANSWERS);
        assertThat(status.awaitedNodeIds()).containsExactly(1);
        assertThat(status.logLost()).isEqualTo(wiped);
        assertSurvivesHeal(commandId);
    }

    @Test
    void scenario02WaitsForThePausedLeaderAfterAPowerCut() {
        cluster.isolate(3);
        getNode(3).paused = true;
        long commandId = cluster.commitCommand();
        getNode(2).cutPower();
        getNode(1).paused = true;
        cluster.healNetwork();
        getNode(2).start();
        getNode(3).paused = false;
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);

        assertThat(cluster.findLeader()).isEmpty();
        getNode(1).paused = false;
        assertSurvivesHeal(commandId);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 276, 285, 300})
    void scenario03RestartsUnaidedAfterTwoPowerCutsWithUnequalLogs(int secondCutMillis) {
        cluster.transferLeadership(3);
        cluster.isolate(1);
        long commandId = cluster.commitCommand();
        cluster.isolate(2);
        cluster.propose(getNode(3));
        cluster.runForMillis(5);
        assertThat(cluster.nodes)
                .extracting(node -> node.getStatus().lastIndex())
                .doesNotHaveDuplicates();

        restartAllNodes();
        cluster.healNetwork();
        cluster.runForMillis(secondCutMillis);
        restartAllNodes();

        assertSurvivesHeal(commandId);
    }

    @Test
    void scenario09DiscardsAnAcknowledgementAtALeaderThatTheRecoveryNeverReached() {
        cluster = TestCluster.startGroup(5);
        cluster.transferLeadership(5);
        cluster.commitEverywhere();
        TestDisk oldDisk = getNode(1).disk.copyDurable();
        cluster.isolate(1, 5);
        long commandId = cluster.propose(getNode(5));
        cluster.runForMillis(5);

        cluster.healNetwork();
        cluster.isolate(5);
        getNode(1).restartOn(oldDisk);
        cluster.runUntil(getNode(1).group::isRecovered);
        cluster.healNetwork();
        cluster.isolate(2, 5);
        cluster.runUntil(() ->
                getNode(2).getStatus().lastIndex() == getNode(5).getStatus().lastIndex());
        cluster.awaitLeaderOtherThan(5);

        assertThat(cluster.checker.committedCommands).doesNotContain(commandId);
        assertSurvivesHeal(cluster.commitCommand());
    }

    @Test
    void scenario10FindsTheNewMembersFromADiskThatNamesTheOldOnes() {
        cluster = TestCluster.startGroup(3, 5);
        TestDisk oldDisk = getNode(1).disk.copyDurable();
        cluster.isolate(2);
        cluster.replaceVoter(2, 4);
        cluster.replaceVoter(3, 5);
        long commandId = cluster.commitCommand();

        getNode(1).restartOn(oldDisk);
        getNode(2).restartOn(getNode(2).disk);
        cluster.healNetwork();
        cluster.isolate(4, 5);
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);

        assertThat(cluster.nodes.subList(0, 3)).noneMatch(TestNode::isServingLeader);
        assertThat(getNode(1).getStatus().awaitedNodeIds()).containsExactly(4, 5);
        assertSurvivesHeal(commandId);
        cluster.runUntil(() -> !getNode(2).group.isMember());
    }

    @Test
    void founderThatMissedTheFirstElectionCountsAsVerified() {
        cluster = new TestCluster(1, RaftSettings.DEFAULTS.divideSizes(256), 3, 3);
        cluster.dropMessages(
                message -> message.senderId() == 3 && message.hasTemplate(RecoveryRequestDecoder.TEMPLATE_ID));
        long commandId = cluster.commitCommand();
        assertThat(getNode(3).getStatus().lastIndex()).isEqualTo(1);

        restartAllNodes();
        getNode(1).reboot();

        assertSurvivesHeal(commandId);
    }

    @Test
    void oldDiskDoesNotVoteTwiceInATerm() {
        TestDisk oldDisk = getNode(1).disk.copyDurable();
        cluster.dropMessages(message -> message.senderId() == 2 && message.hasTemplate(AppendDecoder.TEMPLATE_ID));
        List<TestCluster.Message> timeouts =
                cluster.holdMessages(message -> message.hasTemplate(TimeoutNowDecoder.TEMPLATE_ID));
        cluster.dropMessages(message -> message.involves(2) && message.involves(3));
        getNode(1).group.transferLeadership(2);
        cluster.runUntil(() -> !timeouts.isEmpty());
        cluster.deliver(timeouts.getFirst());
        cluster.runUntil(() -> getNode(2).getStatus().role() == RoleName.LEADER);
        getNode(2).diskHung = true;
        cluster.deliver(new TestCluster.Message(1, 3, timeouts.getFirst().bytes()));

        getNode(1).restartOn(oldDisk);
        cluster.runForMillis(40);

        assertThat(getNode(1).group.isRecovered()).isTrue();
        assertThat(getNode(3).getStatus().role()).isNotEqualTo(RoleName.LEADER);
    }

    @Test
    void oldDiskDoesNotAcknowledgeALeaderThatItHelpedToReplace() {
        TestDisk oldDisk = getNode(3).disk.copyDurable();
        getNode(3).group.setPreferNotToLead(true);
        cluster.isolate(1);
        cluster.resetConnections(1);
        cluster.awaitLeaderOtherThan(1);
        long commandId = cluster.commitCommand();
        long staleCommandId = cluster.propose(getNode(1));

        cluster.healNetwork();
        cluster.dropMessages(message -> message.involves(2) && message.hasTemplate(AppendDecoder.TEMPLATE_ID));
        getNode(3).restartOn(oldDisk);
        cluster.runForMillis(200);

        assertThat(getNode(1).commands).doesNotContain(staleCommandId);
        assertSurvivesHeal(commandId);
    }

    @Test
    void recoversWithFewMessagesWhenARoundTripExceedsTheElectionTimeout() {
        cluster.delayNanos = cluster.settings.electionTimeoutNanos();
        cluster.eventCounts.clear();
        restartAllNodes();
        cluster.runForMillis(1500);

        assertThat(cluster.nodes).allMatch(node -> node.group.isRecovered());
        assertThat(cluster.eventCounts.get("message")).isLessThan(500);
    }

    @Test
    void groupOfFiveRecoversAReplicaWhileAnotherIsDown() {
        cluster = TestCluster.startGroup(5);
        long term = getNode(1).group.getTerm();
        getNode(5).kill();
        getNode(4).restartOn(new TestDisk());
        cluster.runUntil(getNode(4).group::isRecovered);
        getNode(3).kill();

        cluster.commitCommand();
        assertThat(getNode(1).group.getTerm()).isEqualTo(term);
    }

    @Test
    void doesNotCombineAnswersFromVotersThatWereRolledBackAtDifferentTimes() {
        cluster = TestCluster.startGroup(5);
        List<TestDisk> oldDisks =
                cluster.nodes.stream().map(node -> node.disk.copyDurable()).toList();
        cluster.isolate(4, 5);
        long commandId = cluster.commitCommand();
        cluster.healNetwork();
        cluster.dropMessages(message -> message.receiverId() >= 3 && message.hasTemplate(AppendDecoder.TEMPLATE_ID));
        List<TestCluster.Message> requests = cluster.holdMessages(
                message -> message.senderId() == 3 && message.hasTemplate(RecoveryRequestDecoder.TEMPLATE_ID));
        List<TestCluster.Message> answers = cluster.holdMessages(message -> message.receiverId() == 3);
        getNode(3).restartOn(oldDisks.get(2));
        cluster.runForMillis(1);
        requests.stream().filter(request -> request.receiverId() >= 4).forEach(cluster::deliver);

        for (int nodeId : List.of(2, 1)) {
            cluster.runUntil(getNode(2).group::isRecovered);
            getNode(nodeId).restartOn(oldDisks.get(nodeId - 1));
            requests.stream().filter(request -> request.receiverId() == nodeId).forEach(cluster::deliver);
        }
        cluster.runForMillis(1);
        answers.forEach(cluster::deliver);
        cluster.runForMillis(1);

        assertThat(getNode(3).getStatus().role()).isEqualTo(RoleName.RECOVERING);
        assertSurvivesHeal(commandId);
    }

    @Test
    void lowersAFloorThatWasLostWithAnotherDisk() {
        cluster.isolate(1);
        cluster.propose(getNode(1));
        cluster.runForMillis(5);
        restartAllNodes();
        cluster.healNetwork();
        cluster.runUntil(
                () -> cluster.nodes.stream().noneMatch(node -> node.getStatus().role() == RoleName.RECOVERING));
        assertThat(getNode(2).group.isRecovered()).isFalse();

        getNode(1).restartOn(new TestDisk());

        cluster.commitEverywhere();
    }

    @Test
    void voterRecoversAfterItsUncommittedRemovalWasLostWithAnotherDisk() {
        cluster = TestCluster.startGroup(4);
        cluster.isolate(1, 2);
        cluster.propose(getNode(1));
        cluster.runForMillis(5);
        cluster.isolate(1);
        assertThat(getNode(1).group.removeMember(2)).isTrue();
        getNode(1).requestPoll();
        cluster.runForMillis(5);
        restartAllNodes();
        cluster.healNetwork();
        cluster.isolate(1, 2);
        cluster.runForMillis(500);

        getNode(1).restartOn(new TestDisk());
        cluster.healNetwork();

        cluster.commitEverywhere();
        assertThat(cluster.awaitLeader().group.getConfiguration().voters()).contains(2);
    }

    @Test
    void attestationLetsTwoOfThreeContinue() {
        long commandId = cluster.commitCommand();
        getNode(1).kill();
        getNode(2).restartOn(getNode(2).disk);
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);
        assertThat(cluster.findLeader()).isEmpty();

        getNode(2).group.attestDisk();

        assertThat(cluster.awaitLeader().commands).contains(commandId);
    }

    @Test
    void twoOldDisksElectNobodyBesideARunningVoter() {
        List<TestDisk> oldDisks =
                List.of(getNode(1).disk.copyDurable(), getNode(2).disk.copyDurable());
        cluster.isolate(3);
        long commandId = cluster.commitCommand();
        TestDisk currentDisk = getNode(1).disk;
        getNode(1).restartOn(oldDisks.get(0));
        getNode(2).restartOn(oldDisks.get(1));
        cluster.healNetwork();
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);
        assertThat(cluster.findLeader()).isEmpty();
        assertThat(getNode(1).getStatus().waitReason()).isEqualTo(WaitReason.VERIFICATION);

        getNode(1).restartOn(currentDisk);
        cluster.runForMillis(1);
        getNode(1).group.attestDisk();

        assertSurvivesHeal(commandId);
    }

    @Test
    void checkerCatchesAVoteFromAFalselyAttestedDisk() {
        loseEntryOnNode2AndIsolateNode1(getNode(2).disk.copyDurable());
        cluster.runForMillis(1);
        getNode(2).group.attestDisk();

        assertThatThrownBy(() -> cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS))
                .hasMessageContaining("committed entry lost");
    }

    @Test
    void waitsForAnAttestationWhenAMajorityLostItsLogs() {
        getNode(1).group.confirmNoRollback();
        cluster.commitEverywhere();
        getNode(1).restartOn(new TestDisk());
        getNode(2).disk.damaged = true;
        getNode(2).restartOn(getNode(2).disk);
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);
        assertThat(cluster.findLeader()).isEmpty();
        assertThat(getNode(1).getStatus().waitReason()).isEqualTo(WaitReason.ATTESTATION);

        getNode(1).group.attestDisk();

        cluster.commitEverywhere();
        assertThat(cluster.awaitLeader().group.isRollbackPossible()).isTrue();
    }

    @Test
    void reportsAPossibleRollbackOnlyAfterAllVotersRestartedTogether() {
        getNode(1).group.confirmNoRollback();
        cluster.commitEverywhere();
        for (TestNode node : cluster.nodes) {
            node.restartOn(node.disk);
            cluster.commitEverywhere();
        }
        assertThat(cluster.nodes).noneMatch(node -> node.group.isRollbackPossible());

        List<TestCluster.Message> lateMessages = cluster.holdMessages(_ -> true);
        cluster.runForMillis(100);
        cluster.healNetwork();
        restartAllNodes();
        cluster.runUntil(() -> cluster.nodes.stream().allMatch(node -> node.group.isRecovered()));
        lateMessages.forEach(cluster::deliver);
        cluster.commitEverywhere();
        assertThat(cluster.nodes).allMatch(node -> node.group.isRollbackPossible());
    }

    @Test
    void emptyDisksNeverBootstrap() {
        cluster.nodes.forEach(node -> node.restartOn(new TestDisk()));
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);

        assertThat(cluster.nodes).allSatisfy(node -> {
            assertThat(node.getStatus().waitReason()).isEqualTo(WaitReason.CONTACT);
            assertThat(node.group.poll(cluster.nowNanos)).isEqualTo(RaftGroup.NO_DEADLINE);
        });
    }

    private long loseEntryOnNode2AndIsolateNode1(TestDisk oldDisk) {
        cluster.isolate(3);
        long commandId = cluster.commitCommand();
        getNode(2).restartOn(oldDisk);
        cluster.healNetwork();
        cluster.isolate(1);
        return commandId;
    }

    private void assertSurvivesHeal(long commandId) {
        cluster.healNetwork();
        cluster.commitEverywhere();
        assertThat(cluster.awaitLeader().commands).contains(commandId);
    }

    private void restartAllNodes() {
        cluster.nodes.forEach(node -> node.restartOn(node.disk));
    }

    private TestNode getNode(int nodeId) {
        return cluster.getNode(nodeId);
    }
}
