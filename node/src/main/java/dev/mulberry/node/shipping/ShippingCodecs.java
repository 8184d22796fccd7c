package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.node.shipping.codec.EventBatchEncoder;
import dev.mulberry.node.shipping.codec.HeartbeatEncoder;
import dev.mulberry.node.shipping.codec.MessageHeaderEncoder;
import org.agrona.ExpandableArrayBuffer;

/** The flyweights and buffers that the shards of one loop share, so that they stay in the processor's cache. */
public final class ShippingCodecs {
    final ShippingReader reader = new ShippingReader();
    final CommandWriter commands = new CommandWriter();

    final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
    final MessageHeaderEncoder header = new MessageHeaderEncoder();
    final HeartbeatEncoder heartbeatEncoder = new HeartbeatEncoder();
    final EventBatchEncoder batchEncoder = new EventBatchEncoder();
}
