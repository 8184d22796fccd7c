package dev.mulberry.audit.record;

import dev.mulberry.protocol.Side;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The further fields of a history event from which a site's book is rebuilt. A number that the event lacks is 0.
 *
 * @param site the recipient of a transfer
 * @param ageMillis how long before this copy a mass cancel of rules version 5 was first accepted
 * @param epoch the negative id of a close, or its number under rules version 5
 * @param senderId the session whose later mass cancels supersede this one
 */
public record BookFields(
        int instrumentId,
        @Nullable Side side,
        long targetRequestId,
        long minQuantity,
        int site,
        long quantityA,
        long quantityB,
        long quantityC,
        long indexA,
        long indexB,
        long indexC,
        long timestampA,
        long timestampB,
        long timestampC,
        long ageMillis,
        long priorityTimestamp,
        long senderId,
        long epoch,
        int suspendAfterMillis,
        @Nullable List<Item> items) {
    /** The quantity of one posting in a transfer, park or release. */
    public record Item(int postingAccountId, long postingRequestId, long quantity) {}

    /** Returns the share of {@code owner} in a new posting, or its change in an amend. */
    public long getQuantity(int owner) {
        return owner == 0 ? quantityA : owner == 1 ? quantityB : quantityC;
    }

    /** Returns the index up to which an IMPORTED event covers the log of {@code origin}. */
    public long getImportedIndex(int origin) {
        return origin == 0 ? indexA : origin == 1 ? indexB : indexC;
    }

    /**
     * Returns the timestamp below which an ACCOUNT_WITHDRAWN event covers the postings and orders of {@code origin}.
     */
    public long getWithdrawalLimit(int origin) {
        return origin == 0 ? timestampA : origin == 1 ? timestampB : timestampC;
    }

    public List<Item> listItems() {
        return Objects.requireNonNullElse(items, List.of());
    }
}
