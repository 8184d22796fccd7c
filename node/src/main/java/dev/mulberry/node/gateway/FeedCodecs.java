package dev.mulberry.node.gateway;

import dev.mulberry.engine.event.Event;
import dev.mulberry.node.feed.codec.CommandEncoder;
import dev.mulberry.node.feed.codec.CommandRefusedDecoder;
import dev.mulberry.node.feed.codec.HighestRequestIdDecoder;
import dev.mulberry.node.feed.codec.LiveEventDecoder;
import dev.mulberry.node.feed.codec.RequestBatchEncoder;
import dev.mulberry.protocol.ConfirmationEncoder;
import dev.mulberry.protocol.StreamPositionsEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The flyweights that all channels of a gateway loop share, so that they stay in the processor's cache. None keeps
 * state between messages.
 */
final class FeedCodecs {
    final RequestBatchEncoder requestBatch = new RequestBatchEncoder();
    final CommandEncoder command = new CommandEncoder();
    final LiveEventDecoder liveEvent = new LiveEventDecoder();
    final CommandRefusedDecoder commandRefused = new CommandRefusedDecoder();
    final HighestRequestIdDecoder highestRequestId = new HighestRequestIdDecoder();
    final ConfirmationEncoder confirmation = new ConfirmationEncoder();
    final StreamPositionsEncoder streamPositions = new StreamPositionsEncoder();
    final UnsafeBuffer eventBytes = new UnsafeBuffer();
    final Event event = new Event();
}
