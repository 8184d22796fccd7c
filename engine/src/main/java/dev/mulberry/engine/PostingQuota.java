package dev.mulberry.engine;

import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Side;
import java.util.List;

/**
 * Where one posting's quantity is, as far as this site knows: {@code issued = filled + retired + shares + reserves +
 * inFlight + inDoubt}.
 *
 * @param shares three quantities, by site
 * @param reserves three quantities, by site
 * @param stranded the part of shares, reserves and inFlight that belongs to unreachable sites
 */
public record PostingQuota(
        int accountId,
        long requestId,
        int homeSite,
        Side side,
        PostingState state,
        long price,
        long issued,
        long filled,
        long retired,
        List<Long> shares,
        List<Long> reserves,
        long inFlight,
        long inDoubt,
        long stranded) {}
