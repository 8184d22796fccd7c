package dev.mulberry.client.session;

import dev.mulberry.protocol.ConfirmationDecoder;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriterPool;

/**
 * The codecs and buffers that all sessions of one thread share, so that they stay in the processor's cache. None of
 * them keeps anything between two calls of a {@link SessionCore}.
 */
public final class SessionCodecs {
    final Frame frame = new Frame();
    final FrameWriterPool writers = new FrameWriterPool();
    final RequestEncoder requests = new RequestEncoder();
    final ExecutionReportDecoder report = new ExecutionReportDecoder();
    final ConfirmationDecoder confirmation = new ConfirmationDecoder();
}
