package dev.mulberry.engine.policy;

/** The choices in which the quota policies differ. The defaults are those of the naive policy. */
public interface QuotaPolicy {
    /** Returns the relative part of a new posting that {@code site} should get. */
    default double getSplitWeight(int book, int site) {
        return 1;
    }

    /** Returns whether a short order may ask the peers for quota. */
    default boolean allowsGathering() {
        return true;
    }

    /** Returns whether an order that is refused for lack of local quota fetches some for later orders. */
    default boolean allowsPrefetch() {
        return false;
    }

    /** Returns how much of a book a peer is expected to sell before a request reaches it. */
    default long estimateSales(int book, int site, Discount discount) {
        return 0;
    }

    /** Returns how much to request beyond an order's shortfall. */
    default long computeRequestMargin(int book) {
        return 0;
    }

    /** Returns the shard time, not before {@code nowNanos}, at which this site may next grant quota of a book. */
    default long computeGrantNanos(int book, int recipient, long nowNanos) {
        return nowNanos;
    }

    /** Reports that this site granted quota of a book. */
    default void onGrant(int book, int recipient) {}

    /** Reports a peer's order, after the ledger has applied its first event. */
    default void onRemoteOrder(int book, int site) {}
}
