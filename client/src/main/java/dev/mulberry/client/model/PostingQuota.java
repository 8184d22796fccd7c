package dev.mulberry.client.model;

import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Side;
import java.util.List;

/**
 * Where the quantity of one posting is: {@code issued = filled + retired + shares + reserves + inFlight + inDoubt}.
 *
 * @param shares indexed by site
 * @param reserves indexed by site
 * @param stranded the part of shares, reserves and in-flight quota that unreachable sites hold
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
