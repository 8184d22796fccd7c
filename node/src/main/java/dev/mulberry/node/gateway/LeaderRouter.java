package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.FeedService;
import dev.mulberry.node.feed.codec.ForwardedDecoder;
import dev.mulberry.node.feed.codec.ForwardedEncoder;
import dev.mulberry.node.feed.codec.MessageHeaderDecoder;
import dev.mulberry.node.feed.codec.MessageHeaderEncoder;
import dev.mulberry.node.feed.codec.RouteOfferDecoder;
import dev.mulberry.node.feed.codec.RouteOfferEncoder;
import dev.mulberry.node.feed.codec.RouteRequestDecoder;
import dev.mulberry.node.feed.codec.RouteRequestEncoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.Transport;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.MessageBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Carries one loop's messages to the shards' leaders: directly or, while a leader does not answer, through a gateway
 * loop of a node that reaches it. That <em>proxy</em> sends them from an unused address of its own, so the leader sees
 * just one more gateway.
 */
final class LeaderRouter {
    /** Twice the keepalive interval, and longer than an election. */
    private static final long LEADER_TIMEOUT_NANOS = 2 * FeedService.KEEPALIVE_INTERVAL_NANOS;

    private static final long REQUEST_INTERVAL_NANOS = FeedService.KEEPALIVE_INTERVAL_NANOS;
    private static final int PAYLOAD_OFFSET = MessageHeaderEncoder.ENCODED_LENGTH + ForwardedEncoder.BLOCK_LENGTH;
    private static final int DIRECT = -1;

    /** Takes a leader's message that a proxy has forwarded. */
    interface ShardMessageHandler {
        void onShardMessage(int source, DirectBuffer buffer, int offset, int length);
    }

    private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final NodeContext node;
    private final LoopContext loop;
    private final int[] proxyAddressesByShard;
    private final long[] answerNanosByShard;

    /**
     * The loops for which this one is a proxy. Element {@code n} uses the address {@code n + 1} loop counts above this
     * loop's.
     */
    private final List<Integer> proxiedAddresses = new ArrayList<>();

    private long nextRequestNanos;

    LeaderRouter(NodeContext node, LoopContext loop) {
        this.node = node;
        this.loop = loop;
        proxyAddressesByShard = new int[node.getTopology().getShardCount()];
        answerNanosByShard = new long[proxyAddressesByShard.length];
        Arrays.fill(proxyAddressesByShard, DIRECT);
        Arrays.fill(answerNanosByShard, getNowNanos());
    }

    /** Returns false if the message was dropped. */
    boolean sendToLeader(int shardAddress, DirectBuffer buffer, int length) {
        int proxyAddress = proxyAddressesByShard[Address.getIndex(shardAddress)];
        return proxyAddress == DIRECT
                ? loop.getTransport().send(loop.getAddress(), shardAddress, buffer, 0, length)
                : sendForwarded(proxyAddress, shardAddress, /* fromShard= */ false, buffer, 0, length);
    }

    void recordAnswer(int shardId, long nowNanos) {
        answerNanosByShard[shardId] = nowNanos;
    }

    boolean isDirect(int shardId) {
        return proxyAddressesByShard[shardId] == DIRECT;
    }

    void resetRoute(int shardId) {
        proxyAddressesByShard[shardId] = DIRECT;
    }

    /** Returns whether a leader's message was for a proxied loop, to which it has then been passed. */
    boolean forwardFromLeader(int source, int destination, DirectBuffer buffer, int offset, int length) {
        int slot = Address.getIndex(destination) / node.getSettings().gatewayLoopCount() - 1;
        if (slot < 0 || slot >= proxiedAddresses.size() || Address.getIndex(destination) == Address.ALL) {
            return false;
        }
        int proxiedAddress = proxiedAddresses.get(slot);
        sendForwarded(
                Address.isBulk(destination) ? Address.toBulk(proxiedAddress) : proxiedAddress,
                source,
                /* fromShard= */ true,
                buffer,
                offset,
                length);
        return true;
    }

    /** Handles a message of the feed schema from another gateway loop, or throws {@link MalformedFrameException}. */
    void onGatewayMessage(
            int source,
            DirectBuffer buffer,
            int offset,
            int length,
            List<ShardChannel> channels,
            ShardMessageHandler handler) {
        DirectBuffer message = new UnsafeBuffer(buffer, offset, length);
        switch (MessageHeaders.getTemplateId(buffer, offset)) {
            case RouteRequestDecoder.TEMPLATE_ID -> {
                checkLength(length, RouteRequestDecoder.BLOCK_LENGTH);
                int shardId = new RouteRequestDecoder()
                        .wrapAndApplyHeader(message, 0, headerDecoder)
                        .shard();
                checkShard(node.getNodeId(), shardId);
                offerRoute(source, shardId, channels.get(shardId));
            }
            case RouteOfferDecoder.TEMPLATE_ID -> {
                checkLength(length, RouteOfferDecoder.BLOCK_LENGTH);
                RouteOfferDecoder offer = new RouteOfferDecoder().wrapAndApplyHeader(message, 0, headerDecoder);
                checkShard(offer.leaderNodeId(), offer.shard());
                onRouteOffer(source, offer, channels.get(offer.shard()));
            }
            case ForwardedDecoder.TEMPLATE_ID -> {
                checkLength(length, ForwardedDecoder.BLOCK_LENGTH + MessageHeaderDecoder.ENCODED_LENGTH);
                ForwardedDecoder forwarded = new ForwardedDecoder().wrapAndApplyHeader(message, 0, headerDecoder);
                int shardId = Address.getIndex(forwarded.shardAddress());
                int nodeId = Address.getNodeId(forwarded.shardAddress());
                checkShard(nodeId, shardId);
                int shardAddress = Address.ofShard(nodeId, shardId);
                if (forwarded.fromShard() != 0) {
                    handler.onShardMessage(shardAddress, buffer, offset + PAYLOAD_OFFSET, length - PAYLOAD_OFFSET);
                } else {
                    forwardToLeader(source, shardAddress, buffer, offset + PAYLOAD_OFFSET, length - PAYLOAD_OFFSET);
                }
            }
            default -> {
                // A message of a newer schema version.
            }
        }
    }

    /**
     * Asks every peer for a route to a silent leader, and tests the direct route to a proxied one. Returns the next
     * deadline.
     */
    long poll(long nowNanos, List<ShardChannel> channels) {
        if (nowNanos >= nextRequestNanos) {
            nextRequestNanos = Loop.computeNextTick(nowNanos, REQUEST_INTERVAL_NANOS);
            for (int shardId = 0; shardId < channels.size(); shardId++) {
                if (isLeaderSilent(shardId)) {
                    for (int nodeId : node.getTopology().getNodeIds(node.getSite())) {
                        requestRoute(nodeId, shardId);
                    }
                } else if (!isDirect(shardId)) {
                    requestRoute(Address.getNodeId(channels.get(shardId).getLeaderAddress()), shardId);
                }
            }
        }
        return nextRequestNanos;
    }

    private static void checkLength(int length, int minBodyLength) {
        MessageBounds.checkField(
                "length", length, MessageHeaderDecoder.ENCODED_LENGTH + minBodyLength, Transport.MAX_MESSAGE_BYTES);
    }

    private void checkShard(int nodeId, int shardId) {
        MessageBounds.checkField("shard", shardId, 0, proxyAddressesByShard.length - 1);
        if (!node.getTopology().getNodeIds(node.getSite()).contains(nodeId)) {
            throw new MalformedFrameException("nodeId " + nodeId + " is no node of this site");
        }
    }

    private void requestRoute(int nodeId, int shardId) {
        if (nodeId != node.getNodeId()) {
            sendOutput(
                    Address.ofGateway(nodeId, Address.getIndex(loop.getAddress())),
                    new RouteRequestEncoder()
                            .wrapAndApplyHeader(output, 0, headerEncoder)
                            .shard((short) shardId)
                            .limit());
        }
    }

    private void offerRoute(int destination, int shardId, ShardChannel channel) {
        if (channel.isEstablished() && isDirect(shardId) && !isLeaderSilent(shardId)) {
            sendOutput(
                    destination,
                    new RouteOfferEncoder()
                            .wrapAndApplyHeader(output, 0, headerEncoder)
                            .shard((short) shardId)
                            .leaderNodeId(Address.getNodeId(channel.getLeaderAddress()))
                            .term(channel.getTerm())
                            .limit());
        }
    }

    /** An offer from the leader's own node proves that the direct route works in both directions. */
    private void onRouteOffer(int source, RouteOfferDecoder offer, ShardChannel channel) {
        int shardId = offer.shard();
        boolean isFromLeader = Address.getNodeId(source) == offer.leaderNodeId();
        if (offer.term() >= channel.getTerm()
                && offer.leaderNodeId() != node.getNodeId()
                && (isFromLeader ? !isDirect(shardId) : isLeaderSilent(shardId))) {
            channel.onLeaderAnnounced(offer.leaderNodeId(), offer.term());
            channel.resubscribe();
            proxyAddressesByShard[shardId] = isFromLeader ? DIRECT : source;
            recordAnswer(shardId, getNowNanos());
        }
    }

    private void forwardToLeader(int source, int shardAddress, DirectBuffer buffer, int offset, int length) {
        if (!proxiedAddresses.contains(source)) {
            proxiedAddresses.add(source);
        }
        int index = Address.getIndex(loop.getAddress())
                + (proxiedAddresses.indexOf(source) + 1) * node.getSettings().gatewayLoopCount();
        if (index < Address.ALL) {
            node.getCounters().getCounter("gateway_forwarded_messages").increment();
            loop.getTransport().send(Address.ofGateway(node.getNodeId(), index), shardAddress, buffer, offset, length);
        }
    }

    private boolean sendForwarded(
            int destination, int shardAddress, boolean fromShard, DirectBuffer buffer, int offset, int length) {
        new ForwardedEncoder()
                .wrapAndApplyHeader(output, 0, headerEncoder)
                .shardAddress(shardAddress)
                .fromShard((short) (fromShard ? 1 : 0));
        output.putBytes(PAYLOAD_OFFSET, buffer, offset, length);
        return PAYLOAD_OFFSET + length <= Transport.MAX_MESSAGE_BYTES
                && sendOutput(destination, PAYLOAD_OFFSET + length);
    }

    private boolean sendOutput(int destination, int length) {
        return loop.getTransport().send(loop.getAddress(), destination, output, 0, length);
    }

    private boolean isLeaderSilent(int shardId) {
        return getNowNanos() - answerNanosByShard[shardId] > LEADER_TIMEOUT_NANOS;
    }

    private long getNowNanos() {
        return loop.getTimeSource().getMonotonicNanos();
    }
}
