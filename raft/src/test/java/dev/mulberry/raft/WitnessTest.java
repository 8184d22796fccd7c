package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.raft.RaftStatus.WaitReason;
import dev.mulberry.raft.codec.AppendDecoder;
import dev.mulberry.raft.codec.MessageHeaderDecoder;
import dev.mulberry.raft.codec.RecoveryRequestDecoder;
import dev.mulberry.raft.codec.RegistrationDecoder;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts in a group of three while one voter is down. Node 1 is the first leader, and node 4 is no member. */
class WitnessTest {
    private static final long REGISTRATION_MILLIS = 800;
    private static final long SEVERAL_ELECTIONS_MILLIS = 5000;

    private final TestCluster cluster = TestCluster.startGroup(3, 4);

    /** The cluster's checker fails if a committed command is missing. */
    @AfterEach
    void healAndConverge() {
        cluster.healNetwork();
        cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(TestNode::start);
        cluster.commitEverywhere();
    }

    @ParameterizedTest
    @CsvSource({"1,2,3", "1,3,2", "3,1,2", "3,2,1"})
    void survivorsRestartInTurnOnAnyDisk(int downId, int firstId, int secondId) {
        TestDisk oldDisk = getNode(secondId).disk.copyDurable();
        getNode(downId).kill();

        restartAndCommit(firstId, getNode(firstId).disk);
        restartAndCommit(secondId, oldDisk);
        restartAndCommit(firstId, new TestDisk());
        restartAndCommit(firstId, getNode(firstId).disk);
    }

    @Test
    void voterThatLostPowerCountsAsDownAfterALongSilence() {
        getNode(3).cutPower();
        cluster.runForMillis(30_000);

        restartAndCommit(1, getNode(1).disk);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void cleanRestartNeedsOnlyTheWitness(int nodeId) {
        getNode(3).cutPower();
        long commandId = cluster.commitCommand();

        shutDownNode(nodeId);
        getNode(nodeId).start();

        cluster.commitCommand();
        assertThat(cluster.awaitLeader().commands).contains(commandId);
    }

    @Test
    void cleanRestartOnAnOldDiskWaitsForAnEntryThatTheWitnessLacks() {
        TestDisk oldDisk = getNode(1).disk.copyDurable();
        int heartbeatBytes = MessageHeaderDecoder.ENCODED_LENGTH + AppendDecoder.BLOCK_LENGTH + Integer.BYTES;
        cluster.dropMessages(message -> message.receiverId() == 2
                && message.hasTemplate(AppendDecoder.TEMPLATE_ID)
                && message.bytes().capacity() > heartbeatBytes);
        cluster.commitCommand();
        cluster.isolate(3);
        cluster.runForMillis(100);

        shutDownNode(1);
        getNode(1).restartOn(oldDisk);

        assertWaitsFor(1, 3);
    }

    @Test
    void witnessCountsAnEntryThatBothFollowersCommittedWithoutItsDisk() {
        TestDisk oldDisk = getNode(2).disk.copyDurable();
        partitionNode3WithReset();
        cluster.healNetwork();
        cluster.dropMessages(message -> message.senderId() == 2
                && (message.hasTemplate(RegistrationDecoder.TEMPLATE_ID)
                        || message.hasTemplate(RecoveryRequestDecoder.TEMPLATE_ID)));
        getNode(1).logFull = true;
        cluster.commitCommand();

        getNode(2).restartOn(oldDisk);
        cluster.healNetwork();
        cluster.isolate(3);

        assertWaitsFor(2, 3);
        getNode(1).logFull = false;
    }

    @Test
    void changeOfVotersVoidsARegistration() {
        shutDownNode(2);
        cluster.replaceVoter(3, 4);
        getNode(4).kill();

        getNode(2).start();

        assertWaitsFor(2, 4);
    }

    @Test
    void registrationServesOneRestartEvenIfItIsDeliveredAgain() {
        List<TestCluster.Message> registrations =
                cluster.holdMessages(message -> message.hasTemplate(RegistrationDecoder.TEMPLATE_ID));
        shutDownNode(2);
        TestDisk oldDisk = getNode(2).disk.copyDurable();
        assertThat(registrations).singleElement().satisfies(cluster::deliver);
        getNode(2).start();
        cluster.commitEverywhere();
        registrations.forEach(cluster::deliver);

        loseCommitOfNodes2And3OnNode2(oldDisk);
    }

    @Test
    void registrationIsRevokedWhenTheThirdVoterReturns() {
        TestDisk oldDisk = getNode(2).disk.copyDurable();
        partitionNode3WithReset();
        cluster.healNetwork();
        cluster.runForMillis(200);

        loseCommitOfNodes2And3OnNode2(oldDisk);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void registeredReplicaNeedsItsWitnessOrAnAttestation(int attestedId) {
        partitionNode3WithReset();
        getNode(1).kill();
        cluster.healNetwork();
        if (attestedId == 3) {
            getNode(3).restartOn(getNode(3).disk);
        }
        assertWaitsFor(2, 1);

        getNode(attestedId).group.attestDisk();

        cluster.commitCommand();
    }

    @Test
    void voterThatWasBrieflyPartitionedCanReplaceTheLeaderAtOnce() {
        cluster.isolate(3);
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);
        cluster.resetConnections(3);
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);
        getNode(1).kill();
        cluster.healNetwork();

        assertThat(cluster.measureMillis(cluster::commitCommand)).isLessThan(300);
    }

    @Test
    void downVoterIsReplacedButNotMerelyRemoved() {
        getNode(3).kill();
        cluster.runForMillis(REGISTRATION_MILLIS);
        assertThat(getNode(1).group.removeMember(3)).isFalse();

        cluster.replaceVoter(3, 4);
        cluster.runForMillis(200);
        getNode(1).kill();

        cluster.commitCommand();
    }

    private void restartAndCommit(int nodeId, TestDisk disk) {
        cluster.runForMillis(REGISTRATION_MILLIS);
        long commandId = cluster.commitCommand();
        getNode(nodeId).kill();
        getNode(nodeId).restartOn(disk);

        assertThat(cluster.measureMillis(cluster::commitCommand)).isLessThan(1000);
        assertThat(cluster.awaitLeader().commands).contains(commandId);
    }

    private void loseCommitOfNodes2And3OnNode2(TestDisk oldDisk) {
        cluster.isolate(1);
        cluster.awaitLeaderOtherThan(1);
        cluster.commitCommand();
        getNode(2).restartOn(oldDisk);
        cluster.healNetwork();
        cluster.isolate(3);

        assertWaitsFor(2, 3);
    }

    private void partitionNode3WithReset() {
        cluster.isolate(3);
        cluster.resetConnections(3);
        cluster.runForMillis(REGISTRATION_MILLIS);
    }

    private void shutDownNode(int nodeId) {
        getNode(nodeId).shutDown();
        cluster.runForMillis(10);
    }

    private void assertWaitsFor(int nodeId, int awaitedId) {
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);
        assertThat(cluster.findLeader()).isEmpty();
        assertThat(getNode(nodeId).getStatus().waitReason()).isEqualTo(WaitReason.RECOVERY_ANSWERS);
        assertThat(getNode(nodeId).getStatus().awaitedNodeIds()).containsExactly(awaitedId);
    }

    private TestNode getNode(int nodeId) {
        return cluster.getNode(nodeId);
    }
}
