package dev.mulberry.node.reference;

import java.util.BitSet;

/**
 * The client firms with which one dealer firm trades. Each set has a bit for each firm id, and is never modified.
 *
 * @param denied the firms that an operator has blocked, with {@link #ALL_FIRMS} if only the {@code allowed} ones trade
 * @param allowed the firms that an operator has ever allowed by name. A block overrides it
 * @param blockedByDealer the firms that the dealer firm has blocked itself
 */
public record DealerPermissions(BitSet denied, BitSet allowed, BitSet blockedByDealer) {
    /** The bit that stands for every firm without a row of its own, and for the accounts without a firm. */
    public static final int ALL_FIRMS = 0;

    public static final DealerPermissions NONE = new DealerPermissions(new BitSet(), new BitSet(), new BitSet());

    public boolean blocksByDefault() {
        return denied.get(ALL_FIRMS);
    }

    public boolean isBlockedByOperator(int clientFirmId) {
        return denied.get(clientFirmId) || (blocksByDefault() && !allowed.get(clientFirmId));
    }

    /** Returns the firms for which {@link #blocksByDefault} does not hold. */
    public BitSet computeExceptions() {
        BitSet exceptions = new BitSet();
        if (blocksByDefault()) {
            exceptions.or(allowed);
            exceptions.andNot(denied);
            exceptions.andNot(blockedByDealer);
        } else {
            exceptions.or(denied);
            exceptions.or(blockedByDealer);
        }
        return exceptions;
    }

    /** Returns the firms that any of the sets names. */
    public BitSet computeNamedFirms() {
        BitSet named = new BitSet();
        named.or(denied);
        named.or(allowed);
        named.or(blockedByDealer);
        return named;
    }
}
