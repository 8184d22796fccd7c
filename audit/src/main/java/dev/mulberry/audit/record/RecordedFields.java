package dev.mulberry.audit.record;

import dev.mulberry.protocol.TimeInForce;
import org.jspecify.annotations.Nullable;

/** The fields of the order record, or those of a bust. A number that the event lacks is 0. */
public record RecordedFields(
        @Nullable String clientOrderId,
        @Nullable String clientAccount,
        @Nullable String parties,
        long limitPrice,
        long orderQuantity,
        @Nullable TimeInForce timeInForce,
        int quotaWaitMillis,
        int priceProtectionBps,
        @Nullable String fillId,
        @Nullable String note) {}
