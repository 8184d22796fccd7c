package dev.mulberry.client.session;

import dev.mulberry.protocol.ConfirmationDecoder;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriterPool;
import java.util.HashMap;
import java.util.Map;

/**
 * The codecs and buffers that all sessions of one thread share, so that they stay in the processor's cache. None of
 * them keeps anything between two calls of a {@link SessionCore}. The sessions also share each node's {@link NodeActivity}.
 */
public final class SessionCodecs {
    final Frame frame = new Frame();
    final FrameWriterPool writers = new FrameWriterPool();
    final RequestEncoder requests = new RequestEncoder();
    final ExecutionReportDecoder report = new ExecutionReportDecoder();
    final ConfirmationDecoder confirmation = new ConfirmationDecoder();

    private final Map<Integer, NodeActivity> activitiesByNodeId = new HashMap<>();

    NodeActivity getNodeActivity(int nodeId) {
        return activitiesByNodeId.computeIfAbsent(nodeId, unused -> new NodeActivity());
    }
}
