package dev.mulberry.client.session;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.AmendEncoder;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.CancelEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.OrderEncoder;
import dev.mulberry.protocol.PostEncoder;
import dev.mulberry.protocol.Protocol;

/** Writes the requests of one instrument as frames, each with the session's current cursor for its shard. */
final class RequestEncoder {
    private final PostEncoder postEncoder = new PostEncoder();
    private final AmendEncoder amendEncoder = new AmendEncoder();
    private final OrderEncoder orderEncoder = new OrderEncoder();
    private final CancelEncoder cancelEncoder = new CancelEncoder();

    void encodeRequest(PendingRequest pending, long expiryTimestamp, Cursors cursors, FrameWriter writer) {
        Request request = pending.request;
        BooleanType resend = Protocol.encodeBoolean(pending.mayBeResend());
        if (request instanceof Order order) {
            writer.endFrame(beginOrder(order, cursors, writer)
                    .senderTag(pending.senderTag)
                    .expiryTimestamp(expiryTimestamp)
                    .resend(resend)
                    .clientOrderId(order.clientReference().clientOrderId())
                    .clientAccount(order.clientReference().clientAccount())
                    .parties(order.clientReference().parties()));
        } else if (request instanceof Amend amend) {
            writer.endFrame(beginAmend(amend, cursors, writer)
                    .senderTag(pending.senderTag)
                    .expiryTimestamp(expiryTimestamp)
                    .resend(resend));
        } else if (request instanceof Post post) {
            writer.endFrame(beginPost(post, cursors, writer)
                    .senderTag(pending.senderTag)
                    .expiryTimestamp(expiryTimestamp)
                    .resend(resend)
                    .clientOrderId(post.clientReference().clientOrderId())
                    .clientAccount(post.clientReference().clientAccount())
                    .parties(post.clientReference().parties()));
        } else {
            encodeCancel((Cancel) request, cursors, writer);
        }
    }

    private OrderEncoder beginOrder(Order order, Cursors cursors, FrameWriter writer) {
        int shard = order.instrument().shard();
        return writer.beginFrame(orderEncoder)
                .requestId(order.requestId())
                .instrumentId(order.instrument().id())
                .putCursor(cursors.getSeen(shard, 0), cursors.getSeen(shard, 1), cursors.getSeen(shard, 2))
                .side(order.side())
                .timeInForce(order.timeInForce())
                .price(order.price())
                .quantity(order.quantity())
                .minQuantity(order.minQuantity())
                .quotaWaitMillis(order.quotaWaitMillis())
                .priceProtectionBps(order.priceProtectionBps())
                .replacedTimestamp(order.replacedTimestamp());
    }

    private AmendEncoder beginAmend(Amend amend, Cursors cursors, FrameWriter writer) {
        int shard = amend.instrument().shard();
        return writer.beginFrame(amendEncoder)
                .requestId(amend.requestId())
                .instrumentId(amend.instrument().id())
                .putCursor(cursors.getSeen(shard, 0), cursors.getSeen(shard, 1), cursors.getSeen(shard, 2))
                .targetRequestId(amend.targetRequestId())
                .price(amend.price())
                .quantity(amend.quantity());
    }

    private PostEncoder beginPost(Post post, Cursors cursors, FrameWriter writer) {
        int shard = post.instrument().shard();
        return writer.beginFrame(postEncoder)
                .requestId(post.requestId())
                .instrumentId(post.instrument().id())
                .putCursor(cursors.getSeen(shard, 0), cursors.getSeen(shard, 1), cursors.getSeen(shard, 2))
                .side(post.side())
                .price(post.price())
                .quantity(post.quantity())
                .minQuantity(post.minQuantity())
                .suspendAfterSilenceMillis(post.suspendAfterSilenceMillis())
                .replacedRequestId(post.replacedRequestId());
    }

    private void encodeCancel(Cancel cancel, Cursors cursors, FrameWriter writer) {
        int shard = cancel.instrument().shard();
        writer.endFrame(writer.beginFrame(cancelEncoder)
                .requestId(cancel.requestId())
                .instrumentId(cancel.instrument().id())
                .putCursor(cursors.getSeen(shard, 0), cursors.getSeen(shard, 1), cursors.getSeen(shard, 2))
                .targetRequestId(cancel.targetRequestId()));
    }
}
