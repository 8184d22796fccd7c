package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 4 to 6 have replaced nodes 1 to 3, whose old disks name only each other. */
class FormerMemberTest {
    private final TestCluster cluster = TestCluster.startGroup(3, 6);
    private final TestDisk backupOfNode1 = cluster.getNode(1).disk.copyDurable();
    private final TestDisk backupOfNode2 = cluster.getNode(2).disk.copyDurable();

    @BeforeEach
    void replaceAllVoters() {
        cluster.replaceVoter(2, 4);
        cluster.replaceVoter(3, 5);
        cluster.transferLeadership(4);
        cluster.replaceVoter(1, 6);
        cluster.runForMillis(500);
        cluster.nodes.subList(0, 3).forEach(TestNode::kill);
    }

    @Test
    void formerMemberLearnsOfItsRemovalFromNodesThatItsDiskDoesNotName() {
        cluster.getNode(1).restartOn(backupOfNode1);
        cluster.runForMillis(3000);

        assertThat(cluster.getNode(1).group.isMember()).isFalse();
    }

    @Test
    void formerMembersFormNoSecondGroup() {
        restartFormerMembers();

        assertThat(cluster.nodes.subList(0, 3))
                .noneMatch(node -> node.group.isMember() || node.group.isRecoveringVoter());
        cluster.commitEverywhere();
    }

    @Test
    void formerMembersElectNoLeaderWhileTheCurrentOnesAreUnreachable() {
        cluster.isolate(1, 2, 3);
        restartFormerMembers();

        assertThat(cluster.nodes.subList(0, 3))
                .allMatch(node -> node.group.getStatus().leaderId() == RaftGroup.NO_NODE);
        assertThat(cluster.getNode(1).getStatus().waitReason()).isEqualTo(RaftStatus.WaitReason.VERIFICATION);
        cluster.healNetwork();
        cluster.runForMillis(3000);
        assertThat(cluster.nodes.subList(0, 3)).noneMatch(node -> node.group.isMember());
    }

    @Test
    void formerMembersElectNoLeaderIfTheOnlyReachableCurrentOneHasAnEmptyDisk() {
        cluster.isolate(5, 6);
        cluster.getNode(4).restartOn(new TestDisk());
        restartFormerMembers();

        assertThat(cluster.nodes.subList(0, 4)).noneMatch(TestNode::isServingLeader);
    }

    @Test
    void restartedGroupRecoversWhileOneOtherNodeIsDown() {
        cluster.nodes.subList(1, 6).forEach(node -> node.restartOn(node.disk));

        assertThat(cluster.measureMillis(cluster::commitEverywhere)).isLessThan(2000);
    }

    @Test
    void twoVotersRestartBesideARunningOneWhileAllOtherNodesAreDown() {
        cluster.nodes.subList(4, 6).forEach(node -> node.restartOn(node.disk));

        assertThat(cluster.measureMillis(cluster::commitEverywhere)).isLessThan(2000);
    }

    @Test
    void formerMemberThatReachesTheCurrentOnesDoesNotEndTheOthersWait() {
        cluster.dropMessages(message -> message.senderId() > 3 && message.receiverId() == 2);
        cluster.dropMessages(message -> message.senderId() > 3 && message.receiverId() == 3);
        restartFormerMembers();

        assertThat(cluster.nodes.subList(0, 3)).noneMatch(TestNode::isServingLeader);
    }

    @Test
    void rebootedGroupRecoversWithoutTheOtherNodesOnceAMajorityIsAttested() {
        cluster.nodes.subList(3, 6).forEach(TestNode::reboot);
        cluster.runForMillis(5000);
        assertThat(cluster.findLeader()).isEmpty();

        cluster.getNode(4).group.attestDisk();
        cluster.getNode(5).group.attestDisk();

        cluster.commitEverywhere();
    }

    @Test
    void restartedGroupDoesNotWaitForTheOtherNodes() {
        cluster.nodes.subList(3, 6).forEach(node -> node.restartOn(node.disk));

        assertThat(cluster.measureMillis(cluster::commitEverywhere)).isLessThan(1000);
    }

    private void restartFormerMembers() {
        cluster.getNode(3).restartOn(new TestDisk());
        cluster.getNode(2).restartOn(backupOfNode2);
        cluster.getNode(1).restartOn(backupOfNode1);
        cluster.runForMillis(5000);
    }
}
