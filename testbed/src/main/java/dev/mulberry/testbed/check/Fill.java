package dev.mulberry.testbed.check;

import dev.mulberry.client.model.EventId;
import dev.mulberry.testbed.record.Response;

/** One fill, merged from the trader's report, the dealer's report and the history. */
public final class Fill {
    public final int orderIndex;

    /** The posting's index in the request table, or a negative value if it is not part of the run. */
    public final int postingIndex;

    public final long price;
    public final long quantity;
    final long position;
    final long timestamp;
    final byte shard;
    final byte origin;

    /** Bit masks of the sites whose connection to that party delivered the fill. */
    byte traderSites;

    byte dealerSites;
    boolean inHistory;
    boolean confirmed;
    boolean queued;

    /** Whether a client received the fill before the history was read, so that the history must contain it. */
    boolean precedesVerification;

    long acceptedNanos = Outcomes.NEVER;
    long confirmedNanos = Outcomes.NEVER;

    Fill(Response response, int orderIndex, int postingIndex) {
        this.orderIndex = orderIndex;
        this.postingIndex = postingIndex;
        price = response.price;
        quantity = response.quantity;
        position = response.position;
        timestamp = response.timestamp;
        shard = (byte) response.shard;
        origin = (byte) response.origin;
    }

    public String formatId() {
        return new EventId(shard, origin, position).toString();
    }

    public boolean isQueued() {
        return queued;
    }

    public long getAcceptedNanos() {
        return acceptedNanos;
    }

    public long getConfirmedNanos() {
        return confirmedNanos;
    }

    @Override
    public String toString() {
        return "fill " + formatId() + " of " + quantity;
    }
}
