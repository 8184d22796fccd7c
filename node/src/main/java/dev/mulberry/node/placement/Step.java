package dev.mulberry.node.placement;

import dev.mulberry.node.placement.codec.Action;
import dev.mulberry.node.placement.codec.MessageHeaderEncoder;
import dev.mulberry.node.placement.codec.StepEncoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.Topology;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Asks the replica of {@code group} on {@code executorId} to perform {@code action} on {@code subjectId}. */
record Step(int group, int executorId, Action action, int subjectId) {
    static final int ENCODED_BYTES = MessageHeaderEncoder.ENCODED_LENGTH + StepEncoder.BLOCK_LENGTH;

    DirectBuffer encodeMessage() {
        UnsafeBuffer message = new UnsafeBuffer(new byte[ENCODED_BYTES]);
        new StepEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .action(action)
                .nodeId(subjectId);
        return message;
    }

    void sendFrom(LoopContext loop) {
        int destination =
                group == Topology.CONTROL_GROUP ? Address.ofControl(executorId) : Address.ofShard(executorId, group);
        loop.getTransport().send(loop.getAddress(), destination, encodeMessage(), 0, ENCODED_BYTES);
    }
}
