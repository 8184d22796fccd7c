package dev.mulberry.node.placement;

import dev.mulberry.node.placement.codec.Action;
import dev.mulberry.node.placement.codec.MessageHeaderDecoder;
import dev.mulberry.node.placement.codec.StepDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.raft.Configuration;
import dev.mulberry.raft.RaftGroup;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/**
 * Performs the {@link Step}s that reach one replica. A step may be late, repeated or planned from an old survey, so
 * this class keeps the group between the replica count and one member above its expected size, and Raft refuses what
 * would risk the majority.
 */
final class StepExecutor implements ShardService {
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_RETRY_COUNT = 200;

    private final NodeContext node;
    private final int groupId;
    private final Supplier<RaftGroup> raftGroup;
    private final Runnable pollRequester;

    /** A removal that arrives right after its promotion is retried until that has committed. */
    private int departingId;

    private int remainingRetryCount;
    private long nextRetryNanos;

    StepExecutor(NodeContext node, int groupId, Supplier<RaftGroup> raftGroup, Runnable pollRequester) {
        this.groupId = groupId;
        this.node = node;
        this.raftGroup = raftGroup;
        this.pollRequester = pollRequester;
    }

    @Override
    public boolean listensAsFollower() {
        return false;
    }

    @Override
    public void onLeadershipLost() {
        remainingRetryCount = 0;
    }

    @Override
    public boolean listensAsLeader() {
        return false;
    }

    @Override
    public boolean pollsBeforeEachEntry() {
        return false;
    }

    @Override
    public int getSchemaId() {
        return StepDecoder.SCHEMA_ID;
    }

    @Override
    public void onMessage(int source, DirectBuffer buffer, int offset, int length) {
        MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(buffer, offset);
        if (length < Step.ENCODED_BYTES
                || header.templateId() != StepDecoder.TEMPLATE_ID
                || Address.getSite(source) != node.getSite()) {
            node.getCounters().getCounter("malformed_messages").increment();
            return;
        }
        StepDecoder step = new StepDecoder().wrapAndApplyHeader(buffer, offset, header);
        boolean isPerformed = performAction(step.action(), step.nodeId());
        departingId = step.nodeId();
        remainingRetryCount = !isPerformed && step.action() == Action.REMOVE_MEMBER ? MAX_RETRY_COUNT : 0;
        recordOutcome(step.action(), isPerformed);
    }

    private void recordOutcome(Action action, boolean isPerformed) {
        String outcome = isPerformed ? action.name().toLowerCase(Locale.ROOT) : "refused";
        node.getCounters().getCounter("placement_steps_" + outcome).increment();
        pollRequester.run();
    }

    @Override
    public long poll(long nowNanos) {
        if (remainingRetryCount > 0 && nowNanos >= nextRetryNanos) {
            remainingRetryCount--;
            nextRetryNanos = nowNanos + RETRY_INTERVAL_NANOS;
            if (performAction(Action.REMOVE_MEMBER, departingId)) {
                remainingRetryCount = 0;
                recordOutcome(Action.REMOVE_MEMBER, /* isPerformed= */ true);
            }
        }
        return remainingRetryCount > 0 ? nextRetryNanos : Loop.NO_DEADLINE;
    }

    private boolean performAction(Action action, int subjectId) {
        RaftGroup group = raftGroup.get();
        Configuration members = group.getConfiguration();
        int replicaCount = node.getTopology().getReplicaCount();
        return switch (action) {
            case TRANSFER_LEADERSHIP -> group.transferLeadership(subjectId);
            case ADD_LEARNER ->
                members.getMembers().size() <= node.getTopology().computeMaxVoterCount(groupId, node.getSiteNodeCount())
                        && node.getTopology().getNodeIds(node.getSite()).contains(subjectId)
                        && group.addLearner(subjectId);
            case PROMOTE_LEARNER -> group.promoteLearner(subjectId);
            case REMOVE_MEMBER ->
                (!members.isVoter(subjectId) || members.voters().size() > replicaCount)
                        && group.removeMember(subjectId);
            case ATTEST_DISK -> {
                group.attestDisk();
                yield true;
            }
            case SBE_UNKNOWN, NULL_VAL -> false;
        };
    }
}
