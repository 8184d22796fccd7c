package dev.mulberry.client.session;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.AmendEncoder;
import dev.mulberry.protocol.CancelEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.MassCancelEncoder;
import dev.mulberry.protocol.NewRequestIdEncoder;
import dev.mulberry.protocol.OrderEncoder;
import dev.mulberry.protocol.PostEncoder;
import dev.mulberry.protocol.Protocol;

/** Writes requests as frames, each with the session's current cursor for its shard. */
final class RequestEncoder {
    private final NewRequestIdEncoder newRequestIdEncoder = new NewRequestIdEncoder();
    private final PostEncoder postEncoder = new PostEncoder();
    private final AmendEncoder amendEncoder = new AmendEncoder();
    private final OrderEncoder orderEncoder = new OrderEncoder();
    private final CancelEncoder cancelEncoder = new CancelEncoder();

    void encodeNewRequestId(long requestId, FrameWriter writer) {
        writer.endFrame(writer.beginFrame(newRequestIdEncoder).requestId(requestId));
    }

    /** @param ageMillis the time since a mass cancel was first accepted, or 0 */
    void encodeRequest(Request request, long ageMillis, Cursors cursors, FrameWriter writer) {
        if (request instanceof Order order) {
            encodeOrder(order, cursors, writer);
        } else if (request instanceof Amend amend) {
            encodeAmend(amend, cursors, writer);
        } else if (request instanceof Post post) {
            encodePost(post, cursors, writer);
        } else if (request instanceof Cancel cancel) {
            encodeCancel(cancel, cursors, writer);
        } else {
            Instrument instrument = ((MassCancel) request).instrument();
            writer.endFrame(writer.beginFrame(new MassCancelEncoder())
                    .requestId(request.requestId())
                    .ageMillis(ageMillis)
                    .instrumentId(instrument == null ? Protocol.ALL_INSTRUMENTS : instrument.id()));
        }
    }

    private void encodeOrder(Order order, Cursors cursors, FrameWriter writer) {
        int shard = order.instrument().shard();
        writer.endFrame(writer.beginFrame(orderEncoder)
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
                .replacedTimestamp(order.replacedTimestamp()));
    }

    private void encodeAmend(Amend amend, Cursors cursors, FrameWriter writer) {
        int shard = amend.instrument().shard();
        writer.endFrame(writer.beginFrame(amendEncoder)
                .requestId(amend.requestId())
                .instrumentId(amend.instrument().id())
                .putCursor(cursors.getSeen(shard, 0), cursors.getSeen(shard, 1), cursors.getSeen(shard, 2))
                .targetRequestId(amend.targetRequestId())
                .price(amend.price())
                .quantity(amend.quantity()));
    }

    private void encodePost(Post post, Cursors cursors, FrameWriter writer) {
        int shard = post.instrument().shard();
        writer.endFrame(writer.beginFrame(postEncoder)
                .requestId(post.requestId())
                .instrumentId(post.instrument().id())
                .putCursor(cursors.getSeen(shard, 0), cursors.getSeen(shard, 1), cursors.getSeen(shard, 2))
                .side(post.side())
                .price(post.price())
                .quantity(post.quantity())
                .minQuantity(post.minQuantity())
                .suspendAfterSilenceMillis(post.suspendAfterSilenceMillis())
                .replacedRequestId(post.replacedRequestId()));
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
