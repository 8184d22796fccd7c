package dev.mulberry.fix.order;

/** Lets the tests of other packages inspect an {@link OrderStore}. */
public final class StoredRequests {
    private StoredRequests() {}

    public static boolean isCoveredByRelay(OrderStore orders, String clOrdId) {
        return orders.findRequest(clOrdId).filter(FixRequest::isCoveredByRelay).isPresent();
    }

    public static boolean isAcceptedMassCancel(OrderStore orders, String clOrdId) {
        return orders.findRequest(clOrdId)
                .filter(FixRequest::isAcceptedMassCancel)
                .isPresent();
    }
}
