package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shipping.codec.Urgency;

/**
 * Chooses the site that a leader asks for {@link Urgency#CONFIRM}, and answers the other sites' requests. One second
 * site confirms a fill, so a confirmation waits for one sending tick and for no other. See
 * journal/decisions/log-shipping.md.
 */
final class ConfirmationRequests {
    /** Between equal links each site asks the next, so that each is asked by one and imports once per tick. */
    private static final double MAX_ROUND_TRIP_RATIO = 1.1;

    private final Shard shard;
    private final ShippingSender sender;
    private final SiteLinkPair links;
    private final SiteLink nextLink;
    private int confirmingSite;

    // For the first and the second link, the index whose commit that site awaits, or 0.
    private long firstAwaitedIndex;
    private long secondAwaitedIndex;

    ConfirmationRequests(Shard shard, ShippingSender sender, SiteLinkPair links) {
        this.shard = shard;
        this.sender = sender;
        this.links = links;
        confirmingSite = (shard.getNodeContext().getSite() + 1) % NodeId.MAX_SITE_COUNT;
        nextLink = links.getLink(confirmingSite);
    }

    int getConfirmingSite() {
        return confirmingSite;
    }

    void chooseConfirmingSite(long nowNanos) {
        SiteLink otherLink = links.getThirdSiteLink(nextLink.getSite());
        boolean isOtherFaster =
                estimateDelayNanos(nextLink, nowNanos) > MAX_ROUND_TRIP_RATIO * estimateDelayNanos(otherLink, nowNanos);
        confirmingSite = (isOtherFaster ? otherLink : nextLink).getSite();
    }

    /** Records that {@code site} awaits the commit of its log through {@code index}. */
    void onRequest(int site, long index) {
        if (site == links.first().getSite()) {
            firstAwaitedIndex = index;
        } else {
            secondAwaitedIndex = index;
        }
    }

    void answerRequests() {
        if (firstAwaitedIndex != 0 && tryAnswer(links.first(), firstAwaitedIndex)) {
            firstAwaitedIndex = 0;
        }
        if (secondAwaitedIndex != 0 && tryAnswer(links.second(), secondAwaitedIndex)) {
            secondAwaitedIndex = 0;
        }
    }

    private boolean tryAnswer(SiteLink link, long awaitedIndex) {
        boolean isCommitted = shard.getEngine().getLastIndex(link.getSite()) >= awaitedIndex;
        if (isCommitted && link.getLeaderNodeId() != NodeId.NONE) {
            sender.sendImportedPosition(Address.ofShard(link.getLeaderNodeId(), shard.getShardId()));
        }
        return isCommitted;
    }

    private double estimateDelayNanos(SiteLink link, long nowNanos) {
        int localSite = shard.getNodeContext().getSite();
        boolean canConfirm = link.isConnected(shard.getEngine(), nowNanos)
                && link.getView(localSite).log().limitIndex() > 0
                && !link.isBehind(shard.getEngine(), localSite);
        return canConfirm ? (double) link.getRoundTripNanos() : Double.POSITIVE_INFINITY;
    }
}
