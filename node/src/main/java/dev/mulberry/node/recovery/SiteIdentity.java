package dev.mulberry.node.recovery;

import java.util.random.RandomGenerator;

/**
 * Names one creation of a site. Raft terms and indexes start again with each, so logs are comparable only between data
 * directories with the same identity.
 *
 * @param incarnation 0 for a site that was created with its cluster, otherwise the number that {@code site join}
 *     printed
 * @param bootstrapId a random number, which distinguishes two creations with the same incarnation and certificates
 */
public record SiteIdentity(int incarnation, long bootstrapId) {
    private static final long NO_BOOTSTRAP_ID = -1;

    /** The identity of an empty data directory. */
    public static final SiteIdentity UNKNOWN = new SiteIdentity(-1, NO_BOOTSTRAP_ID);

    /** The identity of every site that was created by release 0.1.0, which recorded none. */
    public static final SiteIdentity UNRECORDED = new SiteIdentity(0, 0);

    public static SiteIdentity generate(int incarnation, RandomGenerator random) {
        return new SiteIdentity(incarnation, random.nextLong(1, Long.MAX_VALUE));
    }

    /** Returns the identity of a node that takes the {@code bootstrapId} from its peers. */
    public static SiteIdentity ofIncarnation(int incarnation) {
        return new SiteIdentity(incarnation, NO_BOOTSTRAP_ID);
    }

    public boolean isComplete() {
        return bootstrapId != NO_BOOTSTRAP_ID;
    }

    /**
     * A replacement that release 0.1.0 created is {@link #UNRECORDED} too, so only {@code replacementSeen} outdates
     * that identity.
     */
    boolean isReplacedBy(int currentIncarnation, boolean replacementSeen) {
        return !equals(UNKNOWN) && incarnation < currentIncarnation && (replacementSeen || !equals(UNRECORDED));
    }

    String describeReplacement(int currentIncarnation) {
        return "its data directory belongs to " + this + " of the site, which incarnation " + currentIncarnation
                + " has replaced. Stop the process, and empty the outdated directory.";
    }

    @Override
    public String toString() {
        return "incarnation " + incarnation
                + (isComplete() ? " (bootstrap " + Long.toHexString(bootstrapId) + ")" : "");
    }
}
