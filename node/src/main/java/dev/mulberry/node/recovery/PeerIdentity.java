package dev.mulberry.node.recovery;

/**
 * What a node presents to a peer before they exchange messages.
 *
 * @param receiverIncarnation the current incarnation of the receiver's site, or {@link #UNKNOWN_INCARNATION}
 * @param replacementSeen whether the sender has met a node that records {@code receiverIncarnation}
 * @param generations empty between sites
 */
public record PeerIdentity(
        SiteIdentity site,
        int replicaCount,
        int receiverIncarnation,
        boolean replacementSeen,
        GenerationTable generations) {
    public static final int UNKNOWN_INCARNATION = -1;
}
