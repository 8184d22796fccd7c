package dev.mulberry.node.gateway;

import dev.mulberry.engine.command.AmendCommandDecoder;
import dev.mulberry.engine.command.CancelCommandDecoder;
import dev.mulberry.engine.command.MessageHeaderDecoder;
import dev.mulberry.engine.command.OrderCommandDecoder;
import dev.mulberry.engine.command.PostCommandDecoder;
import dev.mulberry.node.access.AccessRecord;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.protocol.AmendDecoder;
import dev.mulberry.protocol.CancelDecoder;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.MassCancelDecoder;
import dev.mulberry.protocol.OrderDecoder;
import dev.mulberry.protocol.PostDecoder;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Adds the arguments of a refused request to its record, from the client's message or from the command that replaced
 * it.
 */
record RefusedRequest(ReferenceData referenceData, AccessRecord record) {
    /**
     * Adds nothing unless {@code frame} is the request {@code requestId}. Its handler has checked the frame's length.
     */
    void describeMessage(Frame frame, long requestId) {
        switch (frame.getTemplateId()) {
            case OrderDecoder.TEMPLATE_ID -> {
                OrderDecoder order = frame.decode(new OrderDecoder());
                if (order.requestId() == requestId) {
                    addRequest("ORDER", order.instrumentId());
                    addTerms(order.sideRaw(), order.price(), order.quantity(), order.minQuantity());
                    addOrderOptions(
                            order.timeInForceRaw(),
                            order.quotaWaitMillis(),
                            RequestValidator.getPriceProtectionBps(order));
                    addReference(ClientReference.ofUncheckedTexts(
                            order.clientOrderId(), order.clientAccount(), order.parties()));
                }
            }
            case PostDecoder.TEMPLATE_ID -> {
                PostDecoder post = frame.decode(new PostDecoder());
                if (post.requestId() == requestId) {
                    addRequest("POST", post.instrumentId());
                    addTerms(post.sideRaw(), post.price(), post.quantity(), post.minQuantity());
                    addReference(ClientReference.ofUncheckedTexts(
                            post.clientOrderId(), post.clientAccount(), post.parties()));
                }
            }
            case AmendDecoder.TEMPLATE_ID -> {
                AmendDecoder amend = frame.decode(new AmendDecoder());
                if (amend.requestId() == requestId) {
                    addAmend(amend.instrumentId(), amend.targetRequestId(), amend.price(), amend.quantity());
                }
            }
            case CancelDecoder.TEMPLATE_ID -> {
                CancelDecoder cancel = frame.decode(new CancelDecoder());
                if (cancel.requestId() == requestId) {
                    addRequest("CANCEL", cancel.instrumentId()).put("target_request_id", cancel.targetRequestId());
                }
            }
            case MassCancelDecoder.TEMPLATE_ID -> {
                MassCancelDecoder massCancel = frame.decode(new MassCancelDecoder());
                if (massCancel.requestId() == requestId) {
                    addRequest("MASS_CANCEL", massCancel.instrumentId());
                }
            }
            default -> {
                // The refusal is of an earlier message.
            }
        }
    }

    void describeCommand(PendingCommand command) {
        DirectBuffer bytes = new UnsafeBuffer(command.bytes, 0, command.length);
        MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(bytes, 0);
        switch (header.templateId()) {
            case OrderCommandDecoder.TEMPLATE_ID -> {
                OrderCommandDecoder order = new OrderCommandDecoder().wrapAndApplyHeader(bytes, 0, header);
                addRequest("ORDER", command.instrumentId);
                addTerms(order.side(), order.price(), order.quantity(), order.minQuantity());
                addOrderOptions(order.timeInForce(), order.quotaWaitMillis(), order.priceProtectionBps());
                addReference(command, order.limit());
            }
            case PostCommandDecoder.TEMPLATE_ID -> {
                PostCommandDecoder post = new PostCommandDecoder().wrapAndApplyHeader(bytes, 0, header);
                addRequest("POST", command.instrumentId);
                addTerms(post.side(), post.price(), post.quantity(), post.minQuantity());
                addReference(command, post.limit());
            }
            case AmendCommandDecoder.TEMPLATE_ID -> {
                AmendCommandDecoder amend = new AmendCommandDecoder().wrapAndApplyHeader(bytes, 0, header);
                addAmend(command.instrumentId, amend.targetRequestId(), amend.price(), amend.quantity());
            }
            case CancelCommandDecoder.TEMPLATE_ID ->
                addRequest("CANCEL", command.instrumentId)
                        .put(
                                "target_request_id",
                                new CancelCommandDecoder()
                                        .wrapAndApplyHeader(bytes, 0, header)
                                        .targetRequestId());
            default -> addRequest("MASS_CANCEL", command.instrumentId);
        }
    }

    private AccessRecord addRequest(String kind, int instrumentId) {
        Instrument instrument = referenceData.findInstrument(instrumentId);
        return record.put("request", kind)
                .put("instrument", instrument == null ? "" : instrument.symbol())
                .put("instrument_id", instrumentId);
    }

    private void addTerms(short side, long price, long quantity, long minQuantity) {
        record.put("side", Side.get(side))
                .put("price", Prices.format(price))
                .put("quantity", quantity)
                .put("min_quantity", minQuantity);
    }

    private void addOrderOptions(short timeInForce, int quotaWaitMillis, int priceProtectionBps) {
        record.put("time_in_force", TimeInForce.get(timeInForce))
                .put("quota_wait_millis", quotaWaitMillis)
                .put("price_protection_bps", priceProtectionBps);
    }

    private void addAmend(int instrumentId, long targetRequestId, long price, long quantity) {
        addRequest("AMEND", instrumentId)
                .put("target_request_id", targetRequestId)
                .put("price", Prices.format(price))
                .put("quantity", quantity);
    }

    private void addReference(PendingCommand command, int offset) {
        if (offset < command.length) {
            addReference(ClientReference.decode(ByteBuffer.wrap(command.bytes, offset, command.length - offset)));
        }
    }

    private void addReference(ClientReference reference) {
        record.put("client_order_id", reference.clientOrderId())
                .put("client_account", reference.clientAccount())
                .put("parties", reference.parties());
    }
}
