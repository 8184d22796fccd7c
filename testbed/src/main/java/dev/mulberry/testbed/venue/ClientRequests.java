package dev.mulberry.testbed.venue;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.record.RequestTable;

/** Converts the rows of a {@link RequestTable} to requests of the client library. */
public final class ClientRequests {
    private ClientRequests() {}

    public static Request createRequest(RequestTable requests, int index, Instrument instrument, long requestIdOffset) {
        return createRequest(
                requests,
                index,
                instrument,
                requests.getRequestId(index) + requestIdOffset,
                requests.getTargetId(index) + requestIdOffset);
    }

    /** Gives the request the ids {@code requestId} and {@code targetId} instead of those in its row. */
    public static Request createRequest(
            RequestTable requests, int index, Instrument instrument, long requestId, long targetId) {
        long price = requests.getPrice(index);
        long quantity = requests.getQuantity(index);
        return switch (requests.getAction(index)) {
            case ORDER ->
                new Order(
                        requestId,
                        instrument,
                        requests.getSide(index),
                        price,
                        quantity,
                        requests.getMinQuantity(index),
                        requests.getTimeInForce(index),
                        Protocol.DEFAULT_QUOTA_WAIT_MILLIS);
            case POST ->
                new Post(
                        requestId,
                        instrument,
                        requests.getSide(index),
                        price,
                        quantity,
                        requests.getMinQuantity(index),
                        0);
            case AMEND -> new Amend(requestId, instrument, targetId, price, quantity);
            case CANCEL -> new Cancel(requestId, instrument, targetId);
        };
    }

    /** Gives an order or a posting its request id as its client order id. */
    public static Request addClientOrderId(Request request) {
        return switch (request) {
            case Order order -> order.withClientReference(ClientReference.ofOrderId(Long.toString(order.requestId())));
            case Post post -> post.withClientReference(ClientReference.ofOrderId(Long.toString(post.requestId())));
            default -> request;
        };
    }
}
